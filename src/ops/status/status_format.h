// A fleet's status, for people and for programs.
#pragma once

#include <string>
#include <vector>

#include "ops/status/fleet_status.h"

namespace tidewave::ops {

// A screenful, however large the fleet.
std::string status_text(const FleetStatus& status);
std::string status_json(const FleetStatus& status);

// "edge-1, edge-7, edge-9 and 40 more".
std::string list_briefly(const std::vector<std::string>& names);

}  // namespace tidewave::ops
