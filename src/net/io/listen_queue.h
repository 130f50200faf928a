// Chooses how many connections may wait in the kernel to be accepted.
//
// A long queue takes bursts. But once its delay exceeds the clients' timeout, every reply goes to one that
// has already given up and reconnected, and the load never falls. A short queue has the kernel drop the
// excess, which costs this process nothing, and whoever gets in hears the answer. Does no I/O and reads no
// clock.
#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>

#include "base/time.h"

namespace tidewave::net {

class ListenQueue {
 public:
  // `accepted` connections were taken, and `left` still wait.
  void note(std::size_t accepted, std::size_t left, Instant now) {
    if (left == 0) return busy_period_.reset();
    if (!busy_period_) {
      busy_period_ = {.began = now};
      return;
    }
    busy_period_->accepted += accepted;
    if (now - busy_period_->began < kMeasureFor) return;
    const double rate = static_cast<double>(busy_period_->accepted) / to_seconds(now - busy_period_->began);
    if (short_length(now) || static_cast<double>(left) > rate * to_seconds(kLongestQueueDelay)) {
      length_ = std::max(kLeastLength, static_cast<std::size_t>(rate * to_seconds(kShortQueueDelay)));
      short_until_ = now + kStaysShort;
    }
    busy_period_ = {.began = now};
  }

  // Nothing while the queue may be as long as the kernel allows.
  std::optional<std::size_t> short_length(Instant now) const {
    return now < short_until_ ? std::optional(length_) : std::nullopt;
  }

 private:
  static constexpr Duration kMeasureFor = 500ms;
  static constexpr Duration kLongestQueueDelay = 1s;
  // A client whose first SYN was dropped has already waited a second.
  static constexpr Duration kShortQueueDelay = 300ms;
  static constexpr Duration kStaysShort = 2s;
  static constexpr std::size_t kLeastLength = 256;

  // A time in which the queue was never empty.
  struct BusyPeriod {
    Instant began;
    std::size_t accepted = 0;
  };

  std::optional<BusyPeriod> busy_period_;
  std::size_t length_ = 0;
  Instant short_until_ = Instant::min();
};

}  // namespace tidewave::net
