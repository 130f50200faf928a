// The part of cluster.toml that says where viewers are sent: the [sites.NAME] tables, and edges' public
// names.
#pragma once

#include <string>

#include "config/cluster.h"
#include "config/toml_reader.h"

namespace tidewave::config {

bool is_loopback_host(std::string_view host);

// Call it after the nodes have been read.
void read_sites(TableReader& root, Cluster& cluster);
// `public_url` and `floating_address` of a [[node]] table.
void read_public_names(TableReader& table, NodeConfig& node);
// The `region` of a table. Empty if it has none.
std::string read_region(TableReader& table);
std::string sites_to_toml(const Cluster& cluster);

// An optional URL that a path can follow.
std::string read_url(TableReader& table, std::string_view key);
bool is_ip_address(std::string_view text);

// The edges to which no router can send a viewer, as neither they nor their site have a public name. If
// routers have a `tls_port`, it must be one for HTTPS.
std::vector<std::string> edges_that_routers_miss(const Cluster& cluster);
inline constexpr std::string_view kRoutersMissIt =
    "routers can send it nobody; give it a `floating_address`, and for HTTPS a `public_url`";

// That routers with a `tls_port` can send viewers to each site without leaving HTTPS.
Result<> check_https_redirects(const Cluster& cluster);

}  // namespace tidewave::config
