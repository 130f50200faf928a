// Tells which of a backup's ad markers the source before it has listed. Date ranges are not meant here.
#pragma once

#include <deque>

#include "ingest/sequencer/context.h"

namespace tidewave::ingest::sequencer {

// Takes from the entries that stood by each marker that the track has had with the same meaning, at about the
// same time: within `locked_error`, if the encoders are locked. Encoders number and word one cue differently.
void drop_listed_cues(const timeline::Track& slots, const Period& takeover,
                      std::optional<Duration> locked_error, InputPlaylist& feed);

struct ListedMarker {
  const timeline::Marker* marker = nullptr;
  bool is_own = false;  // Else it came with a stand-in, or from another run.
  Duration age{};       // From its segment's start to the end of the last that is no stand-in.
};

// Takes from the markers of passed entries those that the track has had from others. Every break may begin
// and end in the same words, so such markers count as listed only if `listed` ends as `passed` begins.
void drop_cues_listed_by_others(const std::deque<ListedMarker>& listed,
                                std::vector<timeline::Marker>& passed);

// Whether an entry that stands by has a cue which the source on air may not have reached. Nothing but dates
// shows by how much the backup is ahead, so without them that is taken to be at most `kLongestAwaited`.
bool has_cue_ahead(const Context& context, const timeline::Track& slots, const Pending& pending);

// Takes from `markers` those that begin or end a break in the words that the source before the takeover has
// just used for its last. A backup that lags comes to that cue only after it has taken over. `before` stand
// before them in the same slot.
void drop_cues_in_force(const timeline::Track& slots, const Period& takeover,
                        const std::vector<timeline::Marker>& before, std::vector<timeline::Marker>& markers);

}  // namespace tidewave::ingest::sequencer
