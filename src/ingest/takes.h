// Begins a track's takes, and adds to them what listings and uploads bring.
#pragma once

#include "ingest/draft.h"
#include "ingest/runs.h"

namespace tidewave::ingest {

// Closes the track's take, if it has one, and begins the next at `start`. `run` is as for restart().
void begin_take(ChannelDraft& channel, TrackNote& track, const Sighting& start,
                const std::optional<Run>& run);

// Awaits the listed segments that have no bytes yet, as this listing describes them.
void describe(ChannelDraft& channel, TrackNote& track, const Listing& listing, OriginIndex origin);

// Gives an awaited segment its bytes. False, with no effect, unless the take has that place and it is empty.
bool accept(ChannelDraft& channel, TrackNote& track, Sequence sequence, const Upload& upload);

}  // namespace tidewave::ingest
