// When an event's EXT-X-TARGETDURATION rises.
//
// It should never change, but players give up on a playlist that stands still for 3.5 target durations. So it
// rises once, if a packager's first segments were shorter than its usual ones.
#pragma once

#include <optional>

#include "timeline/event.h"

namespace tidewave::timeline {

// Players compare a duration with the target after rounding it.
bool exceeds_target(const Event& event, const Slot& slot);

// The new target duration, if `next` is to be the track's next slot and shows that one is needed.
std::optional<std::uint32_t> raised_target(const Event& event, TrackId track, const Slot& next);

}  // namespace tidewave::timeline
