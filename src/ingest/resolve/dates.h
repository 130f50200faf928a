// Keeps the copies of a run on one clock. ffmpeg's dash muxer dates each copy by itself, and begins again in
// 1970 once that copy's origin has been down for a while.
#pragma once

#include "ingest/resolve/resolve.h"

namespace tidewave::ingest::resolve {

// Learns what the playlist shows of its origin's clock. False if it is a rendition's first, and is dated by a
// copy that cannot yet be compared with the others.
bool compare_clocks(const ChannelDraft& channel, Run& run, const Arrival& arrival,
                    const MediaPlaylist& playlist);

}  // namespace tidewave::ingest::resolve
