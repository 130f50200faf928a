// tidewave apply: puts the operator's files in force on every node, by way of the origins' log. These block,
// and print their progress.
#pragma once

#include "config/cluster.h"

namespace tidewave::ops {

struct ApplyOptions {
  bool partly = false;     // Even if nodes say that they would refuse the file.
  bool overwrite = false;  // Even if that undoes what another folder has applied.
};

// Fails, after the commit, if a node that may be running does not confirm it.
Result<> apply(const config::Cluster& cluster, const ApplyOptions& options);
// Prints what that would change, and changes nothing.
Result<> show_changes(const config::Cluster& cluster);
// Gives the cluster.toml from before the last change, unless putting it back would lose something.
Result<config::Cluster> previous_file(const config::Cluster& cluster);

}  // namespace tidewave::ops
