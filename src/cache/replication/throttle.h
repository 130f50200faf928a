// Runs a task as soon as it is triggered, but not twice within a gap: triggers in that time share one run.
// Belongs to one loop.
#pragma once

#include <algorithm>
#include <functional>

#include "base/ports.h"

namespace tidewave::cache {

class Throttle {
 public:
  Throttle(Scheduler& scheduler, Duration gap, std::function<void()> task)
      : scheduler_(scheduler), gap_(gap), task_(std::move(task)) {}
  Throttle(const Throttle&) = delete;
  Throttle& operator=(const Throttle&) = delete;

  void set_gap(Duration gap) { gap_ = gap; }

  // The task never runs from inside this call.
  void trigger() {
    if (timer_) return;
    const Instant now = scheduler_.now();
    timer_ = scheduler_.after(std::max(ran_at_ + gap_, now) - now, [this] {
      timer_.reset();
      ran_at_ = scheduler_.now();
      task_();
    });
  }

 private:
  Scheduler& scheduler_;
  Duration gap_;
  std::function<void()> task_;
  Instant ran_at_ = Instant::min();
  Handle timer_;
};

}  // namespace tidewave::cache
