// Which playlists can no longer change, so that an edge may serve them from an old timeline and never go
// backwards.
//
// Nothing is added to an ended event, and nothing expires from its live or rewind window. A range of time
// is finished once its end is listed, but only until its first segment may have expired at the origins.
#pragma once

#include "edge/signals.h"

namespace tidewave::edge {

// `latest` is the furthest that the origins' stream clock can have come.
bool is_finished(const timeline::State& state, const PlaylistId& id, timeline::StreamClock latest);
// For a newcomer: whether that holds for all the playlists that it would be offered.
bool is_finished_master(const timeline::State& state, const PlaylistId& asked, timeline::StreamClock latest);

}  // namespace tidewave::edge
