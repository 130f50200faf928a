// Locked encoders give a frame the same timestamp, or else the same date. This finds a time of one in the
// other.
#pragma once

#include "ingest/sequencer/context.h"

namespace tidewave::ingest::sequencer {

// The variants' live edge in the run time of a standby. None if it shares no clock with the run on air.
std::optional<Duration> locked_edge(const Context& context, const Run& standby);

}  // namespace tidewave::ingest::sequencer
