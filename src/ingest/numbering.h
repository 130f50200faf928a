// Gives the packager's segments their numbers, and keeps the numbers of a channel's tracks aligned.
//
// Each track publishes on its own, as soon as it can. One that cannot fill a number gets a stand-in or a gap
// there, and a segment that no track has is left out behind a discontinuity.
#pragma once

#include <optional>

#include "ingest/draft.h"
#include "ingest/runs.h"

namespace tidewave::ingest {

// How many numbers other tracks have published, and this one has not.
Sequence numbers_owed(const ChannelDraft& channel, const TrackNote& track);

// Finds the number for a listed segment of a track that has no place in the event.
void place(ChannelDraft& channel, TrackNote& track, const Sighting& start);

// Closes the track's take, and places the next at `start`, in `run` if other tracks have begun one for it.
// The first track to restart begins a run, behind a discontinuity.
void restart(ChannelDraft& channel, TrackNote& track, const Sighting& start, const std::optional<Run>& run);

// Publishes what is ready, and gives up what is overdue. Gives the time at which more may be overdue. While
// the event is `ending`, a track that has ended is not made to keep up.
std::optional<StreamClock> publish(ChannelDraft& channel, bool ending);

// Publishes what is ready without waiting for anything more, before the event ends.
void publish_rest(ChannelDraft& channel);

// Takes every track's place away, once the event is over.
void unplace(ChannelDraft& channel);

}  // namespace tidewave::ingest
