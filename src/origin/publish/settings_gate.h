// Holds tasks back while the origin has committed an edition, but does not run on its settings yet.
#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "base/ports.h"

namespace tidewave::origin {

class SettingsGate {
 public:
  using Task = std::function<void()>;

  SettingsGate(Scheduler& scheduler, std::function<bool()> is_shut)
      : scheduler_(scheduler), is_shut_(std::move(is_shut)) {}

  // Runs it at once if it can.
  void pass(Task task) { is_shut_() ? wait(std::move(task)) : task(); }

  void wait(Task task) {
    if (waiting_.empty()) look_soon();
    waiting_.push_back(std::move(task));
  }

 private:
  static constexpr Duration kPoll = 5ms;

  void look_soon() {
    timer_ = scheduler_.after(kPoll, [this] {
      if (is_shut_()) return look_soon();
      for (const Task& task : std::exchange(waiting_, {})) task();
    });
  }

  Scheduler& scheduler_;
  std::function<bool()> is_shut_;
  std::vector<Task> waiting_;
  Handle timer_;
};

}  // namespace tidewave::origin
