// What viewers experience, summed up from the edges' figures.
#pragma once

#include "config/cluster.h"
#include "ops/status/survey.h"

namespace tidewave::ops {

struct ViewerGroup {
  std::string kind;  // "all", "channel", "site" or "ISP".
  std::string name;
  // "traffic" and "bitrate" in bit/s, "startup_seconds", "rebuffering" as a share of the time, and
  // "reported_stalls" a minute. What nothing has measured is absent.
  NodeStatus::Figures figures;
  double followed = 0;  // About how many viewers "rebuffering" rests on.
};

// The groups that are being sent something: all viewers, and then each kind, the largest first.
// `reports` has one for each node of the cluster, in order.
std::vector<ViewerGroup> experience_of(const config::Cluster& cluster,
                                       const std::vector<Result<NodeReport>>& reports);

// A sentence for each ISP whose viewers rebuffer, the largest first, and one if other viewers do.
// `ceilings` are as in FleetStatus.
std::vector<std::string> troubles_of_viewers(const std::vector<ViewerGroup>& groups,
                                             const NodeStatus::Figures& ceilings);

}  // namespace tidewave::ops
