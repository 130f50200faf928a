// Runs for uploads that name none.
//
// A live packager is at least as old as the media that it lists, so each playlist proves that its sender was
// alive for a span of time. Spans that overlap are one process, unless their bytes or numbers say otherwise.
// This assumes that a source is one process at a time, and that origins see when a request was sent.
#pragma once

#include "ingest/feeds.h"

namespace tidewave::ingest::derived {

bool take_file(ChannelDraft& channel, const Arrival& arrival, const std::string& path, const File& file);

// The run has a feed for the playlist.
Run& run_of(ChannelDraft& channel, const Arrival& arrival, const MediaPlaylist& playlist);

// Makes the cell whole if files that were sent during its run's life have come, or checks one that is.
void bind(ChannelDraft& channel, const Place& place);

// A rendition that joins may seem a run of its own, as it lists so little. Unless others restart with it, it
// becomes part of the run before.
bool may_be_joining(const ChannelDraft& channel, const Run& run);
void adopt_joiners(ChannelDraft& channel);

// Whether the file was sent between these times. The next process cannot have opened a connection by `to`,
// nor have finished a segment just after it.
bool is_within(const File& file, UploadTime from, UploadTime to, Duration segment);

}  // namespace tidewave::ingest::derived
