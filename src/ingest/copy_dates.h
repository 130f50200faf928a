// Keeps the copies of a named run on one clock. ffmpeg's dash muxer dates each copy by itself, and begins
// again in 1970 once that copy's origin has been down for a while.
#pragma once

#include "ingest/feeds.h"

namespace tidewave::ingest {

// Whether a feed's first playlist may be dated by a copy that has not been compared with the others yet.
bool is_clock_unknown(const Run& run, RouteId route, const MediaPlaylist& playlist);

// The playlist with the dates that the run's earlier playlists call for. The run has its feed.
MediaPlaylist on_clock_of(Run& run, const Arrival& arrival, MediaPlaylist playlist);

}  // namespace tidewave::ingest
