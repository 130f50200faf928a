// Fits an edge's or a shield's cache, and an origin's waiting uploads, into the memory that its machine or
// container gives it.
#pragma once

#include "base/settings.h"
#include "config/cluster.h"

namespace tidewave::node {

// The node's `cache_memory`, or its default within `memory` bytes. Fails if one that is set cannot fit.
Result<ByteSize> cache_memory_of(const config::Cluster& cluster, const config::NodeConfig& node,
                                 double memory);

// What segments and pages may take beyond that while they are fetched, read and sent.
std::uint64_t spare_memory_beside(ByteSize cache_memory, double memory);

// As cache_memory_of(), for an origin's `max_buffered`.
Result<ByteSize> max_buffered_of(const config::Cluster& cluster, const config::NodeConfig& node,
                                 double memory);

// Whichever of the two the node has.
Result<> fits_in_memory(const config::Cluster& cluster, const config::NodeConfig& node, double memory);

// For the folder's nodes, if they run on this machine.
Result<> check_cache_memory(const config::Cluster& cluster);

}  // namespace tidewave::node
