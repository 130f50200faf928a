// Finds what would keep a folder's nodes from starting, without starting them.
#pragma once

#include "config/cluster.h"

namespace tidewave::config {

// Reads the keys and certificates of the nodes that the folder is for. In an operator's folder for many
// machines, those are the shared secrets.
Result<> check_secrets(const Cluster& cluster);
// That no node which is called at an IP address listens in the other family only.
Result<> check_listen_addresses(const Cluster& cluster);
// Reads the keys that hosts get copies of.
Result<> check_shared_secrets(const Cluster& cluster);

// The shared token that nodes of `role` present, if it is the one in Cluster::role_tokens.
Result<std::string> read_role_token(const Cluster& cluster, Role role);

}  // namespace tidewave::config
