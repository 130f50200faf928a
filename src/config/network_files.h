// Reads the sites' `networks_file`s. The operator's folder has them as text. Each edition carries them, and a
// host's folder keeps them packed in one file. With a million networks this takes most of a second, so a
// running node does it off its loop. See journal/routing-by-isp.md.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "config/cluster.h"

namespace tidewave::config {

inline constexpr std::string_view kPackedNetworksFile = "networks.packed";
inline constexpr std::size_t kLargestPackedNetworks = 4 << 20;

// Empty if no site has a file. Fails at the first bad line, which it names.
Result<std::string> packed_networks(const Cluster& cluster);

// Fills in those of Cluster::packed_networks and Cluster::networks that a node of this role uses.
Result<Cluster> with_networks(Cluster cluster, Role role);

}  // namespace tidewave::config
