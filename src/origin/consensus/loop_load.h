// Whether an origin's loop has so little time to spare that its own work is what makes round trips slow.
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

  // Call every heartbeat. Overloaded origins take turns at large entries, so each works in bursts, and can be
  // idle for half of the time. One burst alone may be a snapshot.
  void measure(Instant now) {
    constexpr Duration kInARow = 1s;
    constexpr Duration kRemembered = 5s;  // The steps that it lengthened stay in the means.
    const Duration before = std::exchange(awake_, time_awake_());
    if (awake_ - before <= (now - std::exchange(measured_at_, now)) * 4 / 5) return;
    if (std::exchange(burst_at_, now) > now - (awake_ - before) - kInARow) busy_until_ = now + kRemembered;
  }
  bool is_busy() const { return measured_at_ < busy_until_; }

 private:
  std::function<Duration()> time_awake_;
  Duration awake_;
  Instant measured_at_;
  Instant burst_at_ = Instant::min();
  Instant busy_until_ = Instant::min();
};

}  // namespace tidewave::origin
