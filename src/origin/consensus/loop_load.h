// How busy an origin's loop is: whether its own work is what makes round trips slow, and for how long it
// should gather work before it passes that on.
#pragma once

#include <algorithm>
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
    const Duration passed = now - std::exchange(measured_at_, now);
    if (passed > 0s) share_ += (std::min(to_seconds(awake_ - before) / to_seconds(passed), 1.0) - share_) / 4;
    if (awake_ - before <= passed * 4 / 5) return;
    if (std::exchange(burst_at_, now) > now - (awake_ - before) - kInARow) busy_until_ = now + kRemembered;
  }
  bool is_busy() const { return measured_at_ < busy_until_; }
  // To lead takes about half as much again as to follow.
  bool has_time_to_lead() const { return share_ < 0.6; }
  // An entry or a message costs much the same whatever it holds, and near origins would fill all their spare
  // time with small ones. So these keep this far apart. See journal/origin-loop.md.
  Duration batch_interval() const {
    constexpr Duration kLongest = 20ms;
    constexpr Duration kWorthATimer = 1ms;
    const Duration interval = std::min(from_seconds(to_seconds(2 * kLongest) * share_ * share_), kLongest);
    return interval < kWorthATimer ? Duration() : interval;
  }
  // From 0 on an idle loop to 1 on one that has no time for anything but throughput.
  double pressure() const {
    constexpr double kFull = 0.6;
    return std::min(share_ * share_ / (kFull * kFull), 1.0);
  }

 private:
  std::function<Duration()> time_awake_;
  Duration awake_;
  Instant measured_at_;
  double share_ = 0;  // Of the time that it has lately been awake.
  Instant burst_at_ = Instant::min();
  Instant busy_until_ = Instant::min();
};

}  // namespace tidewave::origin
