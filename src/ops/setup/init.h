// Makes a new cluster: its configuration and secrets. A failure leaves nothing behind.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "config/folder.h"

namespace tidewave::ops {

struct InitOptions {
  std::filesystem::path dir;  // May exist, empty.
  int shields = 2;
  int edges = 2;
  int routers = 0;
  int sites = 1;  // Edges are split into equal runs, named site-0, site-1 and so on.
  // With two or more, origins, shields, routers and sites are each dealt in turn to region-0, region-1 and so
  // on.
  int regions = 1;
  std::uint16_t base_port = 0;  // 0 picks a run of ports that is free now.
  bool tls = false;             // Edges, routers and origins also serve HTTPS.

  // As in the file. They are checked.
  std::map<config::Role, config::Values> settings;
  config::Values channel_defaults;
  std::map<std::string, config::Values> channels;
  std::map<std::string, overload::SiteSettings> site_settings;
};

// On this machine, with nodes named origin-0, shield-0, edge-0 and so on. Also writes nodes.json.
Result<config::Cluster> init(const InitOptions& options);

// On the machines that a hosts file lists, with a folder for each (ops/setup/provision.h).
Result<config::Cluster> init_from_hosts(const std::filesystem::path& dir,
                                        const std::filesystem::path& hosts_file);

// Lists the nodes for tools that start and stop them, in nodes.json beside the configuration.
Result<> write_node_list(const config::Cluster& cluster);

// "http://host:port" or "https://host:port".
std::string url_of(const config::NodeConfig& node, std::uint16_t port);

}  // namespace tidewave::ops
