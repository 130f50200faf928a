// How long this origin's disk usually takes to store a vote. A busy loop sees the end of a write late, and
// would take its own queue for a slow disk. So timers run meanwhile, and the time by which they are late is
// left out.
#pragma once

#include <algorithm>

#include "base/ports.h"
#include "origin/consensus/usual_time.h"

namespace tidewave::origin {

class SyncTimer {
 public:
  explicit SyncTimer(Scheduler& scheduler) : scheduler_(scheduler) {}

  void begin() {
    counted_ = {};
    begin_step();
  }
  void end() {
    timer_.reset();
    usual_.add(counted_ + std::min(step(), scheduler_.now() - step_began_));
  }
  Duration usual() const { return usual_.value(); }

 private:
  // A write waits for the loop twice. That can pass for three steps, which must be less than the usual time.
  Duration step() const { return std::max<Duration>(usual() / 4, 2ms); }

  void begin_step() {
    step_began_ = scheduler_.now();
    timer_ = scheduler_.after(step(), [this] {
      counted_ += step();
      begin_step();
    });
  }

  Scheduler& scheduler_;
  UsualTime usual_;
  Duration counted_{};
  Instant step_began_;
  Handle timer_;
};

}  // namespace tidewave::origin
