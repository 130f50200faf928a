// Which upload of an init segment or a key goes with a segment, as either may be replaced under its name.
//
// A key that opens the segment is the one. Otherwise it is the last that the packager sent before the
// segment's playlist, and the order of requests must prove which that is.
#pragma once

#include <span>

#include "ingest/feeds.h"

namespace tidewave::ingest {

// For each playlist, before it is its route's newest. It ends at `end` in the run's media time.
void note_onsets(const ChannelDraft& channel, const Label& label, Feed& feed, const MediaPlaylist& playlist,
                 RouteId route, const PlaylistSummary& summary, Duration end);

// `uploads` are the run's under that path, and `segment` is the cell's own file. `strays` may be the run's or
// another's. Null if there is none, or for as long as another content may be meant.
const File* shared_file_of(ChannelDraft& channel, const Place& place, std::string_view path,
                           std::vector<const File*> uploads, const File& segment,
                           std::span<const File* const> strays = {});

// Whether each upload of the key at `path` fails its trial on each upload of the segment.
bool fails_to_open(const NameNote* key, std::string_view path, const ListedSegment& listed,
                   const NameNote& segment);

}  // namespace tidewave::ingest
