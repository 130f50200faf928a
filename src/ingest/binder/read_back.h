// A restart that reads its playlists back lists dead processes' segments, a discontinuity, and then its own.
// Each rendition may have read other ones, so they are cut off before the binder looks at the playlist.
#pragma once

#include "ingest/binder/binder.h"

namespace tidewave::ingest::binder {

// The discontinuity at which the playlist's process may have started. `runs` are its sender's.
std::optional<Sequence> start_tag(const ChannelDraft& channel, const std::vector<const Run*>& runs,
                                  const Arrival& arrival, const MediaPlaylist& playlist);

// For a rendition's first playlist: whether it begins at the tag at which its run does.
bool begins_with_run(const ChannelDraft& channel, const Run& run, const Arrival& arrival,
                     const MediaPlaylist& playlist);

// For a rendition that the run lacks: whether it goes on from the previous run's, and has yet to reach that
// tag.
bool precedes_start_tag(const ChannelDraft& channel, const Run& run, const MediaPlaylist& playlist);

// Keeps the date ranges of what it drops.
void drop_before(MediaPlaylist& playlist, Sequence first);

}  // namespace tidewave::ingest::binder
