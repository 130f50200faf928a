// Tells which of a backup's ad markers the source before it has listed. Date ranges are not meant here.
#pragma once

#include "ingest/sequencer/context.h"

namespace tidewave::ingest::sequencer {

// Takes from the entries that stood by each marker that the track has had with the same meaning, and within
// `error` of the same time. Encoders number and word one cue differently.
void drop_listed_cues(const timeline::Track& slots, const Period& takeover, Duration error,
                      InputPlaylist& feed);

// Whether the marker begins or ends a break in the words that the source before the takeover has just used
// for its last. A backup that lags comes to that cue only after it has taken over.
bool is_in_force(const timeline::Track& slots, const Period& takeover, const timeline::Marker& marker);

}  // namespace tidewave::ingest::sequencer
