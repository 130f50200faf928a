// Keeps the copies of a named run on one clock. ffmpeg's dash muxer dates each copy by itself, and begins
// again in 1970 once that copy's origin has been down for a while.
#pragma once

#include "ingest/notes.h"

namespace tidewave::ingest {

// The playlist with the dates that the run's earlier playlists call for. The run has its feed.
MediaPlaylist on_clock_of(Run& run, RouteId route, MediaPlaylist playlist);

}  // namespace tidewave::ingest
