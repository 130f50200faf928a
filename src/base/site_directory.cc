#include "base/site_directory.h"

namespace tidewave {

SiteDirectory::SiteDirectory(const Fleet& fleet) {
  for (const Member& edge : fleet.edges) {
    sites_.emplace(edge.name, edge.site);
    ++sizes_[edge.site];
  }
}

bool SiteDirectory::may_report(const Caller& caller, std::string_view edge, std::string_view site) const {
  const auto listed = sites_.find(edge);
  return listed != sites_.end() && listed->second == site && caller.speaks_for(site);
}

std::uint32_t SiteDirectory::edges_in(std::string_view site) const {
  const auto size = sizes_.find(site);
  return size == sizes_.end() ? 0 : size->second;
}

}  // namespace tidewave
