// For how long an edge may have been without a fresh timeline, if its monotonic clock may have stood still.
//
// The edge cannot tell that from a calendar that was set forward, but a parent can, even a stale one. So what
// the calendar has gained counts as time passed, until a parent that was asked since says how old its own
// timeline is. Belongs to one loop.
#pragma once

#include <algorithm>

#include "base/freeze_watch.h"
#include "cache/replication/follower.h"

namespace tidewave::edge {

class LeaseClock {
 public:
  explicit LeaseClock(const Scheduler& loop) : freezes_(loop) {}

  // Call often. Over a long span, the margin for the clocks' rates would hide a freeze.
  void tick() { freezes_.last_thaw(); }

  void hear(const cache::Refresh& refresh) {
    if (refresh.asked > freezes_.last_thaw())
      began_ = std::max(began_, refresh.began_by_parent + freezes_.time_lost());
  }

  // None until a parent has been heard.
  std::optional<Duration> longest_age(Instant now) const {
    freezes_.last_thaw();
    if (began_ == Instant::min()) return std::nullopt;
    return now + freezes_.time_lost() - began_;
  }

 private:
  FreezeWatch freezes_;
  Instant began_ = Instant::min();  // On the monotonic clock, plus the time that it may have lost.
};

}  // namespace tidewave::edge
