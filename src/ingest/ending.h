// Decides when an event is over. ffmpeg writes EXT-X-ENDLIST on a routine restart too, so an end is held for
// a while, and dropped if the packager goes on.
#pragma once

#include <optional>

#include "ingest/draft.h"

namespace tidewave::ingest {

// When the packager's end takes effect. None: it has not ended the live event.
std::optional<StreamClock> end_due(const ChannelDraft& channel);

// Holds an end for longer if this upload, already noted, may be the first of a restart.
void postpone_end(ChannelDraft& channel, const Uploaded& uploaded, OriginIndex origin);

void end_event(ChannelDraft& channel, std::string reason);

}  // namespace tidewave::ingest
