// Decides when an event is over. ffmpeg writes EXT-X-ENDLIST on a routine restart too, so an end is held for
// a while, and dropped if the packager or a backup goes on.
#pragma once

#include <optional>

#include "ingest/feeds.h"

namespace tidewave::ingest {

// For a marker in a playlist that lists no segment.
void note_end_marker(ChannelDraft& channel, const Arrival& arrival, const std::string& path);

// When the packager's end takes effect. None: it has not ended the live event.
std::optional<StreamClock> end_due(const ChannelDraft& channel);

// Publishes what has come without waiting for more, and ends the event.
void end_event(ChannelDraft& channel, std::string reason);

// Takes every track's place away and passes every cell, once the event is over.
void clear_event(ChannelDraft& channel);

}  // namespace tidewave::ingest
