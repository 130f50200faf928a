// Decides what new sessions are offered: the packager's master, less the renditions that have not come.
#pragma once

#include <optional>

#include "ingest/draft.h"

namespace tidewave::ingest {

void note_offering(ChannelDraft& channel, const Offering& offering, const Stamp& stamp);

// Gives each track the family and bandwidth that the packager's master has for it.
void classify_tracks(ChannelDraft& channel);

// Sets the event's master if that is due. Gives the time until which it waits for renditions, if it does.
std::optional<StreamClock> publish_master(ChannelDraft& channel, bool may_wait);

}  // namespace tidewave::ingest
