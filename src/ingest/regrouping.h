// Splits a family when one of its tracks proves to be cut or numbered otherwise. notes.h defines the terms.
#pragma once

#include "ingest/draft.h"

namespace tidewave::ingest {

// Moves or renumbers a track that no longer fits its family's rows. True if it did.
bool regroup(ChannelDraft& channel);

// For each playlist of a run that is not on air, and so has no rows to be checked against. It could not take
// over with one position that means two times.
void regroup_standby(ChannelDraft& channel, Run& run, const std::string& path);

}  // namespace tidewave::ingest
