// Counts an edge's viewers and gives newcomers their places.
//
// A session counts from when it is admitted here, or fetches a segment here, until it is seen to leave or has
// been silent for a few seconds. Playlist requests keep only the first kind counted: a player that reloads on
// a different edge each time would otherwise take a place on all of them.
//
// Safe on any thread. Joins and leaves take its lock, and each worker takes it once a tick.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <limits>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <string_view>

#include "base/time.h"
#include "edge/session.h"

namespace tidewave::edge {

// What keeps newcomers out.
enum class Limit : std::uint8_t { kViewers, kProcessor, kLoopDelay, kLink, kMemory, kDescriptors, kDraining };
inline constexpr std::array<std::string_view, 7> kLimitNames = {
    "viewers", "processor", "loop_delay", "link", "memory", "descriptors", "draining"};

constexpr std::string_view to_string(Limit limit) {
  return kLimitNames.at(static_cast<std::size_t>(limit));
}

struct Allowance {
  std::size_t places = std::numeric_limits<std::size_t>::max();
  Limit places_limit = Limit::kViewers;
  std::optional<double> joins_per_second;
  Limit pace_limit = Limit::kProcessor;
};

struct SessionActivity {
  SessionId session = 0;
  std::uint32_t channel = 0;  // See channel_mark().
  std::uint16_t linger_seconds = 0;
  bool is_segment = false;
};

std::uint32_t channel_mark(std::string_view channel);

class SessionTable {
 public:
  // Takes a place, or says what stands in the way. Those who `queued` for the processor get the places that
  // have just been left, and a few more: enough for an audience that restarts or a pause, but not for a
  // crowd.
  std::optional<Limit> admit(const SessionActivity& newcomer, bool queued, Instant now);
  // Counts a refusal, and gives the longest that the newcomer should stay away. Each retry costs a
  // connection, so this grows while they come faster than a few for each hundred viewers and second.
  Duration refuse(Instant now);
  void note(std::span<const SessionActivity> activities, Instant now);
  void leave(SessionId session);
  bool counts(SessionId session) const;
  // Stops counting a session that has been moved, although it may still fetch a segment that was listed here.
  void release(SessionId session, Instant now);
  // Also frees the places of those who have left. Call it every tick.
  void allow(const Allowance& allowance, Instant now);

  std::size_t viewers() const;
  std::uint64_t admitted() const;
  std::uint64_t refused() const;
  // Those who queued have taken all the places that there are for them.
  bool is_mobbed() const;
  // By channel_mark().
  std::map<std::uint32_t, std::size_t> viewers_by_channel() const;

 private:
  static constexpr double kPlacesForQueued = 100;

  struct Viewer {
    Instant leaves;
    std::uint32_t channel = 0;
    bool admitted_here = false;
  };

  mutable std::mutex mutex_;
  boost::unordered_flat_map<SessionId, Viewer> viewers_;
  boost::unordered_flat_map<SessionId, Instant> released_;  // Until when.
  Allowance allowance_;
  double join_credit_ = 0;
  double places_for_queued_ = kPlacesForQueued;
  std::uint64_t admitted_ = 0;
  std::uint64_t refused_ = 0;
  Instant allowed_at_;
  Instant swept_at_;
  Instant retries_booked_until_;
};

}  // namespace tidewave::edge
