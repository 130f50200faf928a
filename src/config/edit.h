// Changes the [[node]] tables of cluster.toml in place. The rest of the file, with its comments, stays as it
// is.
#pragma once

#include <string>
#include <vector>

#include "config/cluster.h"

namespace tidewave::config {

struct NodeChanges {
  std::vector<NodeConfig> put;  // Each replaces the node of its name, or is added.
  std::vector<std::string> remove;
};

// Returns the new cluster. The file is untouched if the result is invalid, or if it has changed since
// `cluster` was loaded.
Result<Cluster> edit_nodes(const Cluster& cluster, const NodeChanges& changes);
// Whether that would succeed.
Result<> check_edit(const Cluster& cluster, const NodeChanges& changes);

}  // namespace tidewave::config
