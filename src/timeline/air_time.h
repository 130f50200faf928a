// Gives each slot the time by which it is played: one for all renditions, and proof against one wrong clock.
//
// That is its date, or else the time at which any variant first published that media. If the clock behind it
// jumps further than time has passed, the event counts on without it. See journal/ranges.md.
#pragma once

#include "timeline/event.h"

namespace tidewave::timeline {

// For a slot that is about to become the track's next, and is complete but for `aired`.
void note_air_time(Event& event, TrackId track, Slot& slot);

}  // namespace tidewave::timeline
