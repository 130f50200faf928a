// Enters what a run's playlists list, binds each entry to its files, and tells the sequencer of both.
#pragma once

#include "ingest/resolve/resolve.h"

namespace tidewave::ingest::resolve {

// The feed leaves out the entries below `floor`, unless it has had one already.
void enter(ChannelDraft& channel, Run& run, const Arrival& arrival, const MediaPlaylist& playlist,
           Sequence floor);

// Binds those of the feed's entries whose files have come, and gives up those that have waited too long.
void bind_waiting(ChannelDraft& channel, RunId run, const std::string& path);

}  // namespace tidewave::ingest::resolve
