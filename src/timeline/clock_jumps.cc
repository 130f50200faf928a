#include "timeline/clock_jumps.h"

#include <algorithm>

namespace tidewave::timeline {
namespace {

bool are_in_one_period(const Slot& one, const Slot& other) {
  return one.placement.discontinuity_sequence == other.placement.discontinuity_sequence;
}

}  // namespace

Duration doubt_after(Duration held) {
  return std::clamp<Duration>(held, 1min, 1h);
}

Duration correction_of(const Slot& slot) {
  return slot.date ? slot.time().value_or(WallTime()) - slot.claimed_time().value_or(WallTime()) : 0s;
}

WallTime counted_from(const Slot& other, const Slot& slot) {
  return other.time().value_or(WallTime()) +
         (are_in_one_period(other, slot) ? slot.place().time - other.place().time : other.duration);
}

WallTime judge_date(const Slot& slot, const Slot& newest) {
  using std::chrono::abs;
  const WallTime date = slot.claimed_time().value_or(WallTime());
  const WallTime witness = slot.published_time();
  const WallTime next = counted_from(newest, slot);
  const bool runs_on = are_in_one_period(newest, slot);
  const Duration passed = slot.added - newest.added;
  // The segment before a hole is ended only after it.
  const Duration most_passed =
      std::max(passed, witness - newest.published_time()) + (runs_on ? 0s : newest.behind);
  const auto fits = [&](WallTime time) {
    return next - kMostRenditionLag <= time && time <= next + most_passed + kLeastClockStep;
  };
  WallTime counted = date + correction_of(newest);
  if (!fits(counted)) {
    if (fits(date)) return date;
    counted = next + (runs_on ? 0s : std::max<Duration>(passed - slot.duration, 0s));
    if (abs(counted - witness) > 2 * kMostRenditionLag) return date;  // It bears out neither.
  }
  return abs(date - witness) <= abs(counted - witness) + kLeastClockStep ? date : counted;
}

}  // namespace tidewave::timeline
