// Faults in which one origin is lost and set aside, and the other two then restart on any disk.
#pragma once

#include <span>

#include "sim/faults.h"

namespace tidewave::sim {

// The victim is the origin whose disk may be lost. They need a `set_aside_after` of a second or so.
std::span<const Fault> lost_origin_faults();

}  // namespace tidewave::sim
