// The shields to which an edge keeps connections open: its region's, and two others. If edges called them
// all, a region's return would swamp the other regions' shields with handshakes (journal/full-count.md).
#pragma once

#include <algorithm>

#include "base/fleet.h"
#include "base/time.h"

namespace tidewave::cache {

// They come first in the edge's own ranking.
inline std::size_t count_warm_shields(const Fleet& fleet, std::string_view region) {
  const std::size_t near = std::ranges::count(fleet.shields, region, &Member::region);
  return near == 0 ? fleet.shields.size() : std::min(near + 2, fleet.shields.size());
}

// A node that starts has no viewers to hurry for, and its whole region may be starting too. So it spreads the
// calls that it can do without over this time: 10 s with 40 shields. See journal/region-return.md.
inline Duration start_spread(const Fleet& fleet) {
  return 250ms * fleet.shields.size();
}

}  // namespace tidewave::cache
