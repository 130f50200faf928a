// Whether one state can have grown from another, for a node that has not seen the entries between them.
#pragma once

#include "base/result.h"
#include "timeline/state.h"

namespace tidewave::timeline {

// Fails, and names the place, if `later` takes back or changes what `earlier` lists, or its stored
// settings. A fork that shows neither there nor in an event which both still have passes, as it changes no
// playlist.
Result<> check_lineage(const State& earlier, const State& later);

}  // namespace tidewave::timeline
