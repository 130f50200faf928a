#include "cache/topology/cell.h"

#include <algorithm>
#include <map>

#include "cache/topology/ranking.h"

namespace tidewave::cache {
namespace {

std::size_t cells_for(std::size_t edges) {
  return (edges + Cell::kMostEdges - 1) / Cell::kMostEdges;
}

Cell cell_of(const Fleet& fleet, std::string_view region, std::string_view edge_name) {
  std::vector<const Member*> alone;
  std::map<std::string_view, std::vector<const Member*>> sites;
  std::map<std::pair<std::string_view, std::uint32_t>, std::vector<const Member*>> joined;
  for (const Member& edge : fleet.edges) {
    if (edge.region != region) continue;
    if (edge.peer && edge.joined_cell)
      joined[{edge.site, *edge.joined_cell}].push_back(&edge);
    else
      (edge.peer ? sites[edge.site] : alone).push_back(&edge);
  }
  const auto place_in = [&](const std::vector<const Member*>& edges) -> std::size_t {
    return std::ranges::find(edges, edge_name, &Member::name) - edges.begin();
  };

  Cell cell{.index = place_in(alone), .cells_in_region = alone.size()};
  const auto settle_in = [&](std::size_t index, std::vector<const Member*> members) {
    cell.index = index;
    cell.rank = place_in(members);
    members.resize(std::min(members.size(), Cell::kCandidates));
    for (const Member* edge : members) cell.candidates.push_back({edge->name, *edge->peer, edge->site});
  };
  for (const auto& site : sites) {
    const std::vector<const Member*>& edges = site.second;
    const std::size_t cells = cells_for(edges.size());
    if (const std::size_t place = place_in(edges); place < edges.size()) {
      // Neighbours in the list are likely to be neighbours in a rack.
      const auto cell_at = [&](std::size_t at) { return at * cells / edges.size(); };
      std::vector<const Member*> members;
      for (std::size_t at = 0; at < edges.size(); ++at) {
        if (cell_at(at) == cell_at(place)) members.push_back(edges[at]);
      }
      // Two edges stand in the same order whoever else is listed, so none follows one that follows it.
      std::ranges::sort(members, {}, [](const Member* edge) { return hash_name(edge->name); });
      settle_in(cell.cells_in_region + cell_at(place), members);
    }
    cell.cells_in_region += cells;
  }
  // These stand in the order in which they joined, so a newcomer displaces no relay.
  for (const auto& [id, members] : joined) {
    if (place_in(members) < members.size()) settle_in(cell.cells_in_region, members);
    ++cell.cells_in_region;
  }
  return cell;
}

}  // namespace

Cell Cell::of(const Fleet& fleet, std::string_view edge_name) {
  const auto edge = std::ranges::find(fleet.edges, edge_name, &Member::name);
  return edge == fleet.edges.end() ? Cell() : cell_of(fleet, edge->region, edge_name);
}

std::size_t Cell::count_in(const Fleet& fleet, std::string_view region) {
  return cell_of(fleet, region, "").cells_in_region;
}

}  // namespace tidewave::cache
