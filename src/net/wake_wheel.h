// Wakes things at whole milliseconds, so that all that fall due within one share a timer.
#pragma once

#include <algorithm>
#include <array>
#include <boost/intrusive/list.hpp>
#include <functional>

#include "base/ports.h"

namespace tidewave::net {

using WakeHook =
    boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

// A sleeper that is destroyed leaves by itself.
template <class Sleeper, WakeHook Sleeper::*kHook>
class WakeWheel {
 public:
  // `on_timer` should call turn().
  WakeWheel(Scheduler& scheduler, std::function<void()> on_timer)
      : scheduler_(scheduler), on_timer_(std::move(on_timer)) {}

  // One that is far off is woken early. Does nothing for one that already sleeps.
  void add(Sleeper& sleeper, Instant due) {
    if ((sleeper.*kHook).is_linked()) return;
    if (!timer_slot_) next_slot_ = slot_of(scheduler_.now());
    const std::int64_t slot = std::clamp(slot_of(due) + 1, next_slot_, next_slot_ + kSlots - 1);
    slots_[slot % kSlots].push_back(sleeper);
    if (!timer_slot_ || slot < *timer_slot_) set_timer(slot);
  }

  // `wake` must not add any.
  template <class Wake>
  void turn(Wake wake) {
    if (!timer_slot_) return;
    const std::int64_t now = slot_of(scheduler_.now());
    if (now < *timer_slot_) return;
    next_slot_ = std::max(next_slot_, *timer_slot_);
    for (const std::int64_t end = std::min(now + 1, next_slot_ + kSlots); next_slot_ < end; ++next_slot_)
      slots_[next_slot_ % kSlots].clear_and_dispose([&](Sleeper* sleeper) { wake(*sleeper); });
    timer_slot_.reset();
    timer_.reset();
    for (std::int64_t slot = next_slot_; slot < next_slot_ + kSlots && !timer_slot_; ++slot) {
      if (!slots_[slot % kSlots].empty()) set_timer(slot);
    }
  }

  // Whether the timer rings within about a millisecond.
  bool rings_soon() const { return timer_slot_ && *timer_slot_ <= slot_of(scheduler_.now()) + 1; }

 private:
  static constexpr std::int64_t kSlots = 64;
  static constexpr Duration kSlot = 1ms;

  static std::int64_t slot_of(Instant time) { return time.time_since_epoch() / kSlot; }

  void set_timer(std::int64_t slot) {
    timer_slot_ = slot;
    timer_ = scheduler_.after(Instant(slot * kSlot) - scheduler_.now(), on_timer_);
  }

  using Slot = boost::intrusive::list<Sleeper, boost::intrusive::member_hook<Sleeper, WakeHook, kHook>,
                                      boost::intrusive::constant_time_size<false>>;

  Scheduler& scheduler_;
  std::function<void()> on_timer_;
  std::array<Slot, kSlots> slots_;  // A ring, by time.
  std::int64_t next_slot_ = 0;
  std::optional<std::int64_t> timer_slot_;  // No earlier slot holds a sleeper.
  Handle timer_;
};

}  // namespace tidewave::net
