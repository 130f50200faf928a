// Alarms for many clients, at a few nanoseconds each and with one timer of the loop for all.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/time.h"

namespace tidewave::audience {

// An alarm may ring early, and then has to be set again. In return, putting one off costs nothing, and that
// is what nearly every request does.
class TimerWheel {
 public:
  static constexpr Duration kTick = 2ms;

  // Makes sure that `id`, a small number, rings no later than the first tick from `time` on.
  void ring_by(std::size_t id, Duration time) {
    const std::int64_t tick = std::clamp((time + kTick - 1us) / kTick, tick_ + 1, tick_ + kSlots - 1);
    if (id >= set_for_.size()) set_for_.resize(id + 1, kNotSet);
    if (set_for_[id] <= tick) return;
    set_for_[id] = tick;
    slots_[tick % kSlots].push_back(id);
  }

  // Calls `ring(id, due)` for each alarm up to `now`.
  template <class Ring>
  void turn(Duration now, Ring ring) {
    while (tick_ < now / kTick) {
      std::vector<std::size_t>& slot = slots_[++tick_ % kSlots];
      for (const std::size_t id : slot) {
        if (set_for_[id] != tick_) continue;
        set_for_[id] = kNotSet;
        ring(id, tick_ * kTick);
      }
      slot.clear();
    }
  }

  Duration next_tick() const { return (tick_ + 1) * kTick; }

 private:
  static constexpr std::int64_t kSlots = 2048;
  static constexpr std::int64_t kNotSet = INT64_MAX;

  std::int64_t tick_ = 0;
  std::vector<std::vector<std::size_t>> slots_{kSlots};
  std::vector<std::int64_t> set_for_;
};

}  // namespace tidewave::audience
