// Lets each session have few fills under way for what it asks beyond its share. Fills queue for the site's
// uplink in order of arrival, so one download would otherwise stand before every player's next segment.
// Belongs to the edge's first loop.
#pragma once

#include <deque>
#include <map>

#include "cache/segment_cache.h"
#include "overload/admission/session_table.h"

namespace tidewave::edge {

class ExcessFills {
 public:
  explicit ExcessFills(cache::Filler& filler) : filler_(filler) {}

  // As Filler::get(). What the edge has waits for nothing.
  void get(overload::SessionId session, const cache::ObjectRef& ref, cache::SegmentCache::Done done);

 private:
  struct Fills {
    std::size_t running = 0;
    bool is_starting = false;
    std::deque<std::pair<cache::ObjectRef, cache::SegmentCache::Done>> waiting;
  };

  void start_waiting(overload::SessionId session);

  cache::Filler& filler_;
  std::map<overload::SessionId, Fills> sessions_;
  std::size_t waiting_ = 0;
};

}  // namespace tidewave::edge
