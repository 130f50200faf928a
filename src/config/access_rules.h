// The part of cluster.toml that says who may call, publish and watch, and how each channel is run. It names
// no file, so a node can obey it even if it cannot take the rest. See journal/rules-in-force.md.
#pragma once

#include "config/cluster.h"

namespace tidewave::config {

// Only who may call other nodes. The node `self` keeps its own key, as only its folder can bring another.
void take_node_keys(Cluster& cluster, const Cluster& newer, std::string_view self);
// Those too.
void take_access_rules(Cluster& cluster, const Cluster& newer, std::string_view self);

}  // namespace tidewave::config
