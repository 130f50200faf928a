// The life of a run: it is begun, perhaps closed, and forgotten.
#pragma once

#include "ingest/resolve/resolve.h"

namespace tidewave::ingest::resolve {

// Oldest first. A label with a number has one, unless an earlier release saw restarts under it.
std::vector<const Run*> runs_of(const ChannelDraft& channel, const Label& label);

// `continues` is as in sequencer::RunStart.
Run& begin_run(ChannelDraft& channel, const Arrival& arrival, const MediaPlaylist& playlist, RunId continues);
// `cause` completes "this run is closed, as".
void close_run(ChannelDraft& channel, RunId id, std::string cause);

}  // namespace tidewave::ingest::resolve
