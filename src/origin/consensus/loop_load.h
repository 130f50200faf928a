// Whether an origin's loop has so little time to spare that its own work is what makes steps slow.
#pragma once

#include <functional>
#include <utility>

#include "base/time.h"

namespace tidewave::origin {

class LoopLoad {
 public:
  // `time_awake` is as in Origin::Ports.
  LoopLoad(std::function<Duration()> time_awake, Instant now)
      : time_awake_(std::move(time_awake)), awake_(time_awake_()), measured_at_(now) {}

  // Call every heartbeat.
  void measure(Instant now) {
    constexpr Duration kPeriod = 250ms;
    // Overloaded origins take turns to wait for each other, and the steps that they lengthened stay in the
    // means.
    constexpr Duration kRemembered = 5s;
    if (now - measured_at_ < kPeriod) return;
    const Duration before = std::exchange(awake_, time_awake_());
    if (awake_ - before > (now - std::exchange(measured_at_, now)) * 4 / 5) busy_until_ = now + kRemembered;
  }
  bool is_busy() const { return measured_at_ < busy_until_; }

 private:
  std::function<Duration()> time_awake_;
  Duration awake_;
  Instant measured_at_;
  Instant busy_until_ = Instant::min();
};

}  // namespace tidewave::origin
