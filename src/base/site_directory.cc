#include "base/site_directory.h"

#include <algorithm>

namespace tidewave {

SiteDirectory::SiteDirectory(const Fleet& fleet) {
  for (const bool in_cell : {true, false}) {
    for (const Member& edge : fleet.edges) {
      if (!edge.joined_cell && edge.peer.has_value() == in_cell) sites_[edge.site].edges.push_back(edge.name);
    }
  }
  for (const auto& [name, site] : sites_) {
    for (std::size_t place = 0; place < site.edges.size(); ++place) {
      edges_.emplace(site.edges[place], Listing{name, place - std::min(place, kReach - 1),
                                                std::min(site.edges.size(), place + kReach)});
    }
  }
  std::map<std::pair<std::string, std::uint32_t>, std::vector<std::string>> joined;
  for (const Member& edge : fleet.edges) {
    if (edge.joined_cell) joined[{edge.site, *edge.joined_cell}].push_back(edge.name);
  }
  for (const auto& [cell, members] : joined) {
    std::vector<std::string>& names = sites_[cell.first].edges;
    for (const std::string& name : members)
      edges_.emplace(name, Listing{cell.first, names.size(), names.size() + members.size()});
    names.insert(names.end(), members.begin(), members.end());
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
  const auto& [site, first, end] = listed->second;
  return std::span(sites_.at(site).edges).subspan(first, end - first);
}

std::uint32_t SiteDirectory::edges_in(std::string_view site) const {
  const auto found = sites_.find(site);
  return found == sites_.end() ? 0 : found->second.edges.size();
}

}  // namespace tidewave
