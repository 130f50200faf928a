// A setting that this release has added waits for its level. A node that runs the old program could not read
// it, and would keep its old rules or close the channel. See journal/bugs/new-rules-at-the-old-level.md.
#pragma once

#include "base/level.h"
#include "config/cluster.h"

namespace tidewave::config {

// Both fail if a setting needs a higher level than the cluster's. Level 0 is followed by this program's own.
Result<> check_file_at_level(const Cluster& cluster, Level level);
Result<> check_channel_at_level(const Values& settings, Level level);

}  // namespace tidewave::config
