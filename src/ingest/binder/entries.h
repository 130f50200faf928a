// Enters what a run's playlists list, binds each entry to its files, and tells the walker of both.
#pragma once

#include "ingest/binder/binder.h"

namespace tidewave::ingest::binder {

// False if the playlist lists nothing newer than its feed has.
bool enter(ChannelDraft& channel, Run& run, const Arrival& arrival, const MediaPlaylist& playlist);

// Binds those of the feed's entries whose files have come, and gives up those that have waited too long. The
// entries of a run that is not admitted stay waiting.
void bind_waiting(ChannelDraft& channel, RunId run, const std::string& path);

// Tells the walker of the entries of a run that has just been admitted.
void list_waiting(ChannelDraft& channel, const Run& run, const std::string& path);

}  // namespace tidewave::ingest::binder
