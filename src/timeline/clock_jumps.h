// Which clock is believed when one of them jumps. See journal/ranges.md.
//
// Entries of 0.4.0 get their times from this when they are applied, so its answers for them must not change.
#pragma once

#include "timeline/event.h"

namespace tidewave::timeline {

// Right clocks differ by less, and the stream clock loses less in an election.
inline constexpr Duration kLeastClockStep = 5s;

// Without dates no third clock can decide. So a clock that has stepped is believed only after this time:
// about as long as the one before it had held.
Duration doubt_after(Duration held);

// How much later than its date a slot is played.
Duration correction_of(const Slot& slot);
// When the slot begins, if no time has passed since the other but their media's.
WallTime counted_from(const Slot& other, const Slot& slot);
// The time of a slot that has a date and follows `newest`. Where the dates and the time that has passed
// disagree, the origins' time decides.
WallTime judge_date(const Slot& slot, const Slot& newest);

}  // namespace tidewave::timeline
