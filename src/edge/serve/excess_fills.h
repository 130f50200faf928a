// Keeps few fills under way for what sessions ask beyond their shares, and lets the sessions take turns.
// Fills queue for the site's uplink in order of arrival, so downloads would otherwise stand before every
// player's next segment. Belongs to the edge's first loop.
#pragma once

#include <deque>
#include <map>

#include "cache/segment_cache.h"
#include "overload/admission/session_table.h"

namespace tidewave::edge {

class ExcessFills {
 public:
  ExcessFills(const Scheduler& scheduler, cache::Filler& filler) : scheduler_(scheduler), filler_(filler) {}

  // As Filler::get(). What the edge has waits for nothing.
  void get(overload::SessionId session, const cache::ObjectRef& ref, cache::SegmentCache::Done done);

 private:
  struct Fills {
    std::size_t running = 0;
    std::deque<std::pair<cache::ObjectRef, cache::SegmentCache::Done>> waiting;
  };

  using Sessions = std::map<overload::SessionId, Fills>;

  bool has_room() const;
  Sessions::iterator next_in_turn();
  void start_waiting();
  void start(Sessions::iterator session);

  const Scheduler& scheduler_;
  cache::Filler& filler_;
  Sessions sessions_;  // Those with a fill that runs or waits.
  overload::SessionId last_turn_ = 0;
  std::size_t waiting_ = 0;
  std::size_t running_ = 0;
  std::uint64_t bytes_running_ = 0;
  std::size_t added_places_ = 0;
  bool is_starting_ = false;
};

}  // namespace tidewave::edge
