// Whether the rest of the fleet has room for the viewers of its busiest site or region. Does no I/O.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "config/cluster.h"

namespace tidewave::ops {

struct SiteLoad {
  double viewers = 0;
  double room = 0;       // For playing viewers, failover reserve included.
  bool is_known = true;  // Otherwise it has more room than that.
};

struct LossRoom {
  std::string lost;  // Like "site lisbon" or "region europe".
  double viewers = 0;
  double room = 0;  // At the sites that may be their backups.
  bool is_known = true;
};

// For any of the `sites`.
LossRoom room_to_lose(const overload::Directory& directory, const std::map<std::string, SiteLoad>& sites,
                      const std::set<std::string>& lost);
// For the busiest site if there are several, and likewise for the busiest region.
std::vector<LossRoom> room_for_losses(const config::Cluster& cluster,
                                      const std::map<std::string, SiteLoad>& sites);
// A sentence for each, as `tidewave status` shows them.
std::string losses_text(const std::vector<LossRoom>& losses);
// The same for `tidewave check`, from the edges' `max_viewers` alone.
std::string planned_losses_text(const config::Cluster& cluster);

}  // namespace tidewave::ops
