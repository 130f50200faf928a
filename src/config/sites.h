// The part of cluster.toml that says where viewers are sent: the [sites.NAME] tables, and edges' public
// names.
#pragma once

#include <string>

#include "config/cluster.h"
#include "config/toml_reader.h"

namespace tidewave::config {

// Call it after the nodes have been read.
void read_sites(TableReader& root, Cluster& cluster);
// `public_url` and `floating_address` of a [[node]] table.
void read_public_names(TableReader& table, NodeConfig& node);
std::string sites_to_toml(const Cluster& cluster);

bool is_ip_address(std::string_view text);

// That routers with a `tls_port` can send viewers to each site without leaving HTTPS.
Result<> check_https_redirects(const Cluster& cluster);

}  // namespace tidewave::config
