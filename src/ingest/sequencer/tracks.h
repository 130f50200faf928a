// Walks each track through the periods. It lists its own next segment. If that is overdue and another track
// has the time, it lists a stand-in or a gap. A time that no track has is left out, behind a discontinuity.
#pragma once

#include "ingest/sequencer/context.h"

namespace tidewave::ingest::sequencer {

// Moves each track that can move by one step. False if none could.
bool step_tracks(Context& context);

}  // namespace tidewave::ingest::sequencer
