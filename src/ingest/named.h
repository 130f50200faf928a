// Runs that the URL names. Within such a run, a name at one number is one stream of bytes.
#pragma once

#include "ingest/feeds.h"

namespace tidewave::ingest::named {

bool take_file(ChannelDraft& channel, const Arrival& arrival, const std::string& path, File file);

// Whether the playlist should wait a moment, as another rendition or copy may show that its packager has
// restarted.
bool may_be_beginning_again(ChannelDraft& channel, const Arrival& arrival, const MediaPlaylist& playlist);

// The run has a feed for the playlist. A playlist that means other bytes at one of its run's numbers begins
// the run again, if the packager's only copy has gone back, or all of them have. Else its route is a source
// of its own from then on.
Run& run_of(ChannelDraft& channel, const Arrival& arrival, const MediaPlaylist& playlist);

// Makes the cell whole if its files have come.
void bind(ChannelDraft& channel, const Place& place);

}  // namespace tidewave::ingest::named
