// One simulated kick-off on a fleet of several sites, with routers or without, and viewers who never ask
// again after a refusal. It checks that the fleet acts as one pool. Everything in it follows from the seed.
#pragma once

#include "sim/match.h"

namespace tidewave::sim {

Outcome play_pool(std::uint64_t seed, bool verbose);

}  // namespace tidewave::sim
