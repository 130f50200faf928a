// Finds what would keep a folder's nodes from starting, without starting them.
#pragma once

#include "config/cluster.h"
#include "net/tls/certificates.h"

namespace tidewave::config {

// Reads the keys and certificates of the nodes that the folder is for. In an operator's folder for many
// machines, those are the shared secrets.
Result<> check_secrets(const Cluster& cluster);
// That none of `nodes` listens only where it is not called, as far as the file alone shows.
Result<> check_listen_addresses(const Cluster& cluster, const NodeList& nodes);
// The text of its `tls_certificate`. Empty if that cannot be read.
std::string https_chain(const Cluster& cluster, const NodeConfig& node);
// None for a node with no `tls_port`, or whose certificate cannot be read.
std::optional<net::Validity> https_validity(const Cluster& cluster, const NodeConfig& node);
// That its certificate is within its dates. The second is for all the nodes that the folder is for.
Result<> check_https_dates(const Cluster& cluster, const NodeConfig& node, WallTime now);
Result<> check_https_dates(const Cluster& cluster);
// Reads the keys that hosts get copies of.
Result<> check_shared_secrets(const Cluster& cluster);

}  // namespace tidewave::config
