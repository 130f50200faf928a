// The shortest of the times measured in the last second or two: what a step takes when it meets no queue.
#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace tidewave::origin {

class RecentMinimum {
 public:
  void add(Duration sample, Instant now) {
    if (!period_began_ || now - *period_began_ >= 1s) {
      previous_ = period_began_ ? current_ : sample;
      current_ = sample;
      period_began_ = now;
    }
    current_ = std::min(current_, sample);
  }
  // Zero before the first sample.
  Duration value() const { return std::min(current_, previous_); }

 private:
  std::optional<Instant> period_began_;
  Duration current_{};
  Duration previous_{};
};

}  // namespace tidewave::origin
