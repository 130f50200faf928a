// The measures on the realistic path. A connection is one viewer, with a tick every 2 s, because what TCP
// does after a pause depends on its length.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "bench/rig.h"

namespace tidewave::bench {

Result<std::vector<Figure>> measure_viewers_on_path(Rig& rig);
// Adds viewers until one is refused or stalls.
Result<std::vector<Figure>> measure_capacity(Rig& rig);
// hls.js in Chromium plays a real stream in each of the homes, beside the viewers.
Result<std::vector<Figure>> measure_players(Rig& rig);

// By address.
std::map<std::string, path::LinkSpec> players_homes();

}  // namespace tidewave::bench
