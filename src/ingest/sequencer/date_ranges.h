// Carries date ranges from one run to the next. Each run's playlists may be valid, and still use one ID for
// two ranges, which RFC 8216 (4.3.2.7) forbids in the playlist that joins them.
#pragma once

#include <vector>

#include "ingest/sequencer/state.h"
#include "timeline/event.h"

namespace tidewave::ingest::sequencer {

// Hands on those that a run has announced, and has no segment left for.
void hand_on_date_ranges(InputPlaylist& from, InputPlaylist& to);

// Makes the date ranges among these agree with all that the event has. One with another START-DATE gets
// another ID, such as "break~2", and so do its later tags. Any other keeps the values that it was first
// given.
void reconcile_date_ranges(const timeline::Event& event, std::vector<timeline::Marker>& markers);

// A source that stood by has kept its date ranges however old, and the event may have forgotten them.
void drop_date_ranges_ended_by(WallTime date, std::vector<timeline::Marker>& markers);

}  // namespace tidewave::ingest::sequencer
