// The life of a run: it is begun, perhaps closed, and forgotten.
#pragma once

#include "ingest/binder/binder.h"

namespace tidewave::ingest::binder {

// Oldest first. A label with a number has one, unless an earlier release saw restarts under it.
std::vector<const Run*> runs_of(const ChannelDraft& channel, const Label& label);

// `continues` is as in walker::RunStart.
Run& begin_run(ChannelDraft& channel, const Arrival& arrival, const MediaPlaylist& playlist, RunId continues);
// `cause` completes "this run is closed, as".
void close_run(ChannelDraft& channel, RunId id, std::string cause);

}  // namespace tidewave::ingest::binder
