// Tells which of a backup's ad markers the source before it has listed. Date ranges are not meant here.
#pragma once

#include "ingest/sequencer/context.h"

namespace tidewave::ingest::sequencer {

// Takes from the entries that stood by each marker that the track has had with the same meaning, at about the
// same time: within `locked_error`, if the encoders are locked. Encoders number and word one cue differently.
void drop_listed_cues(const timeline::Track& slots, const Period& takeover,
                      std::optional<Duration> locked_error, InputPlaylist& feed);

// Takes from `markers` those that begin or end a break in the words that the source before the takeover has
// just used for its last. A backup that lags comes to that cue only after it has taken over. `before` stand
// before them in the same slot.
void drop_cues_in_force(const timeline::Track& slots, const Period& takeover,
                        const std::vector<timeline::Marker>& before, std::vector<timeline::Marker>& markers);

}  // namespace tidewave::ingest::sequencer
