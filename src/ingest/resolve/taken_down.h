// What one origin has refused during a take-down stays refused, though the network may bring a copy to
// another only after `allow`. See journal/bugs/sent-before-allow.md.
#pragma once

#include "ingest/resolve/resolve.h"

namespace tidewave::ingest::resolve {

// For a playlist that a take-down refuses.
void note_taken_down(ChannelDraft& channel, const Label& label, const MediaPlaylist& playlist);

// The playlist's entries below this number were made before a take-down ended.
Sequence refused_before(const ChannelDraft& channel, const Label& label, const MediaPlaylist& playlist);

}  // namespace tidewave::ingest::resolve
