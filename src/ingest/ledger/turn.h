// One decision on one channel, within the limits that keep it from stopping the others.
#pragma once

#include <functional>

#include "ingest/ledger/draft.h"

namespace tidewave::ingest {

// Commits what `act` does to the channel, and gives its verdict. Or it commits none of that, and gives:
// - kUndecided, if the channel must wait for a later record;
// - kOverLimit, if its notes would grow beyond `heaviest`, or the record by too much;
// - kFailed, if `act` throws, or the timeline refuses a change.
// With no `heaviest` it is an operator's order, which never waits and is never over a limit.
IngestResult take_turn(Draft& draft, const std::string& name, std::optional<std::size_t> heaviest,
                       const std::function<IngestResult(ChannelDraft&)>& act);

// Ends the channel's event where it stands, and forgets its runs. It needs none of their notes to be sound.
void start_afresh(Draft& draft, const std::string& name);

}  // namespace tidewave::ingest
