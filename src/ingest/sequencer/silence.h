// Gives a gap in sound the timestamps of the silence that is served for it.
#pragma once

#include "ingest/sequencer/slots.h"

namespace tidewave::ingest::sequencer {

// For the track's next slot. None: no silence can be written for it, or nothing tells the period's clock.
std::optional<timeline::Silence> silence_at(const Context& context, const timeline::Track& track,
                                            const Spot& spot);

// Whether a gap that the packager has marked could be silence, once another track shows the period's clock.
bool awaits_timestamps(const Context& context, const Spot& spot, const Pending& gap);

}  // namespace tidewave::ingest::sequencer
