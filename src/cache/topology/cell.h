// A site's edges are split into cells, by the fleet's list alone. A cell's first two reachable edges are its
// relays: they alone contact the shields, and the others follow and fill from them.
//
// An edge with no peer address is a cell by itself. Lists that disagree only give a cell more relays.
// Edges that joined by themselves are in the cells that the origins gave them, apart from those of the file.
#pragma once

#include <cstddef>
#include <string_view>
#include <vector>

#include "base/fleet.h"
#include "base/site_directory.h"

namespace tidewave::cache {

struct Cell {
  static constexpr std::size_t kMostEdges = SiteDirectory::kReach;
  static constexpr std::size_t kRelays = 2;
  // Only this many are ever polled, which bounds a cell's connections. If they fail, the rest use the
  // shields.
  static constexpr std::size_t kCandidates = 8;

  // The cell of this edge. A node that is not listed gets an empty one.
  static Cell of(const Fleet& fleet, std::string_view edge_name);
  static std::size_t count_in(const Fleet& fleet, std::string_view region);

  // The first edges in the order in which they become relays, each at its peer address.
  std::vector<Member> candidates;
  std::size_t rank = 0;  // This edge's place in that order.

  std::size_t index = 0;  // Among the cells of its region.
  std::size_t cells_in_region = 1;
};

}  // namespace tidewave::cache
