// Runs that the URL names. Nothing is inferred: within such a run, a name is one stream of bytes.
#pragma once

#include "ingest/feeds.h"

namespace tidewave::ingest::named {

// A route that brings other bytes under a name is a source of its own for the rest of the run.
bool take_file(ChannelDraft& channel, const Arrival& arrival, const std::string& path, File file);

// The run has a feed for the playlist.
Run& run_of(ChannelDraft& channel, const Arrival& arrival, const MediaPlaylist& playlist);

// Makes the cell whole if its files have come.
void bind(ChannelDraft& channel, const Place& place);

}  // namespace tidewave::ingest::named
