// Fits the cache of an edge or a shield into the memory that its machine or container gives it.
#pragma once

#include "base/settings.h"
#include "config/cluster.h"

namespace tidewave::node {

inline bool has_cache(Role role) {
  return role == Role::kShield || role == Role::kEdge;
}

// The node's `cache_memory`, or its default within `memory` bytes. Fails if one that is set cannot fit.
Result<ByteSize> cache_memory_of(const config::Cluster& cluster, const config::NodeConfig& node,
                                 double memory);

// For the folder's nodes, if they run on this machine.
Result<> check_cache_memory(const config::Cluster& cluster);

}  // namespace tidewave::node
