// The runs at a fixed URL, which names a source and has no number. Its playlists are dated and its file names
// never recur (gateway/identity.h), so they say themselves which start they belong to.
#pragma once

#include "ingest/resolve/resolve.h"

namespace tidewave::ingest::resolve {

struct Start {
  RunId run = 0;        // Zero: the playlist begins one.
  Sequence floor = 0;   // Its entries below this are from before that run.
  RunId continues = 0;  // The run that has listed those.
};

// What stands for the names of its gaps, which mean nothing. No upload's path begins with a slash.
inline std::string name_for_gaps(const MediaPlaylist& playlist) {
  return '/' + playlist.path;
}

// The playlist is the run's that has listed one of its names, or else the run's that has its dates. It begins
// a run if its dates are later, and is refused if not.
tl::expected<Start, IngestResult> start_at_fixed_url(ChannelDraft& channel, const Arrival& arrival,
                                                     const MediaPlaylist& playlist);

// The entries that a start has read back from the one before, as that one's playlist.
struct ReadBack {
  Start start;
  MediaPlaylist playlist;
};

// None if that one's own playlists have brought them all, or if they come too late to begin a run.
std::optional<ReadBack> unheard_read_back(ChannelDraft& channel, const Arrival& arrival,
                                          const MediaPlaylist& playlist);

}  // namespace tidewave::ingest::resolve
