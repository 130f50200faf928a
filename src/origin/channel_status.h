// What an operator is shown of the timeline.
#pragma once

#include "base/node.h"
#include "timeline/state.h"

namespace tidewave::origin {

void add_channels(const timeline::State& state, WallTime now, NodeStatus& status);

}  // namespace tidewave::origin
