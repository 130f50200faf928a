// Which segments a playlist may list in place of a track's own, for lowering and for stand-ins.
//
// There is no discontinuity at such a change, so a player keeps its demuxer. ExoPlayer's then yields no
// samples for other PIDs, and labels other audio as the old.
#pragma once

#include "timeline/event.h"

namespace tidewave::timeline {

// Zero: unknown.
std::uint32_t signature_of(const Slot& slot);

// The same container, and the same signature where both are known.
bool can_splice(const Slot& own, const Slot& other);

// Whether `source` has a segment of its own at `number`, which can follow the newest slot of `track`.
// The caller sees to it that they are of one family.
bool can_stand_in(const Event& event, TrackId track, TrackId source, Number number);

// Whether a playlist of `track` would wait too long for the segments of `source`.
bool lags_behind(const Event& event, TrackId source, TrackId track);

}  // namespace tidewave::timeline
