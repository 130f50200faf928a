// The threads beside the loop of an origin or a shield.
#pragma once

#include "node/host.h"

namespace tidewave::node {

// Call before the role opens a port or makes a call. `loops` is its setting.
void start_workers(Host& host, const Setup& setup, std::int64_t loops);

}  // namespace tidewave::node
