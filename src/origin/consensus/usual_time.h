// How long the step takes that is under way at any moment: a mean of recent times, in which each counts by
// its length. If times are uneven, what waits for a step mostly meets a long one.
#pragma once

#include "base/time.h"

namespace tidewave::origin {

class UsualTime {
 public:
  void add(Duration sample) {
    constexpr double kKept = 15.0 / 16;
    const double seconds = to_seconds(sample);
    sum_ = kKept * sum_ + seconds;
    squares_ = kKept * squares_ + seconds * seconds;
  }
  // Zero before the first sample.
  Duration value() const { return sum_ > 0 ? from_seconds(squares_ / sum_) : Duration(); }

 private:
  double sum_ = 0;
  double squares_ = 0;
};

}  // namespace tidewave::origin
