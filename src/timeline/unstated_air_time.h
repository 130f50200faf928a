// Gives a slot the time that releases up to 0.4.0 derived for it, as their log entries state none.
//
// Stored data depends on this, so it must not change. air_time.h has today's rule.
#pragma once

#include "timeline/event.h"

namespace tidewave::timeline {

// For a slot that is about to become the track's next, and is complete but for `aired`.
void note_unstated_air_time(Event& event, TrackId track, Slot& slot);

}  // namespace tidewave::timeline
