#include "base/site_directory.h"

#include <algorithm>

namespace tidewave {

SiteDirectory::SiteDirectory(const Fleet& fleet) {
  for (const bool in_cell : {true, false}) {
    for (const Member& edge : fleet.edges) {
      if (edge.peer.has_value() != in_cell) continue;
      std::vector<std::string>& names = sites_[edge.site].edges;
      edges_.emplace(edge.name, Listing{edge.site, names.size()});
      names.push_back(edge.name);
    }
  }
}

bool SiteDirectory::may_report(const Caller& caller, std::string_view edge, std::string_view site) const {
  const auto listed = edges_.find(edge);
  if (listed == edges_.end() || listed->second.site != site || !caller.speaks_for(site)) return false;
  return caller.role != Role::kEdge || std::ranges::count(neighbours_of(caller.name), edge) > 0;
}

std::span<const std::string> SiteDirectory::neighbours_of(std::string_view edge) const {
  const auto listed = edges_.find(edge);
  if (listed == edges_.end()) return {};
  const auto& [site, place] = listed->second;
  const std::span<const std::string> all = sites_.at(site).edges;
  return all.first(std::min(all.size(), place + kReach)).subspan(place - std::min(place, kReach - 1));
}

std::uint32_t SiteDirectory::edges_in(std::string_view site) const {
  const auto found = sites_.find(site);
  return found == sites_.end() ? 0 : found->second.edges.size();
}

}  // namespace tidewave
