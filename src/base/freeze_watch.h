// Notices that the monotonic clock may have stood still, as it does in some frozen virtual machines: the
// calendar has run on without it. A calendar that is set forward looks the same, and costs one refresh.
//
// Belongs to one loop.
#pragma once

#include "base/ports.h"

namespace tidewave {

class FreezeWatch {
 public:
  explicit FreezeWatch(const Scheduler& scheduler)
      : scheduler_(scheduler), looked_at_(scheduler.now()), calendar_(scheduler.wall_time()) {}

  // The time since an instant is known only if that is later than this.
  Instant last_thaw() const {
    const Instant now = scheduler_.now();
    const WallTime calendar = scheduler_.wall_time();
    if (calendar - calendar_ > allowing_for_slew(now - looked_at_) + kTolerance) {
      last_thaw_ = now;
      time_lost_ += (calendar - calendar_) - (now - looked_at_);
    }
    looked_at_ = now;
    calendar_ = calendar;
    return last_thaw_;
  }
  // In all the freezes that last_thaw() has noticed.
  Duration time_lost() const { return time_lost_; }

 private:
  // Far above the time between reading two clocks.
  static constexpr Duration kTolerance = 10ms;

  const Scheduler& scheduler_;
  mutable Instant looked_at_;
  mutable WallTime calendar_;
  mutable Instant last_thaw_ = Instant::min();
  mutable Duration time_lost_{};
};

}  // namespace tidewave
