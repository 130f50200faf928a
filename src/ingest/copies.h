// Makes one track from the copies that reach up to three origins.
//
// A listing continues the take, or adds nothing to it, or contradicts it. A copy that contradicts it has
// either restarted or diverged, and only the other copies can tell which: it takes over if none of them is
// feeding the track, and is refused while one is.
#pragma once

#include <optional>

#include "ingest/draft.h"

namespace tidewave::ingest {

void hear(ChannelDraft& channel, TrackNote& track, const Listing& listing, const Stamp& stamp);

// Looks again at the listings that may yet prove to be restarts. Gives the time at which to do so again.
std::optional<StreamClock> reconsider_held(ChannelDraft& channel, TrackNote& track);

}  // namespace tidewave::ingest
