// Ends the event, and goes on in a new one, where one playlist cannot hold what follows: HLS has no way to
// cancel an EXT-X-MAP, and a session's master cannot learn of another codec.
#pragma once

#include "ingest/draft.h"

namespace tidewave::ingest {

// Whether the run's cell has to wait for that, before it is the track's next segment.
bool needs_next_event(ChannelDraft& channel, const Track& track, const Run& run, const Cell& cell);

// True if the event has ended. Its rows and numbers go on, so no segment is lost.
bool go_on_in_next_event(ChannelDraft& channel, bool at_once);

}  // namespace tidewave::ingest
