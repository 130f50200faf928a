// Gives new nodes their names and ports.
#pragma once

#include <map>
#include <string>

#include "config/cluster.h"

namespace tidewave::ops {

inline constexpr int kDefaultBasePort = 9000;

// Which nodes get a `tls_port`.
struct Https {
  bool origins = false;
  bool viewers = false;  // Edges and routers.
};

class Placement {
 public:
  // Goes on after the names and ports that `cluster` already has. A new machine starts at `base_port`.
  Placement(const config::Cluster& cluster, int base_port, Https https);

  void skip_to(const std::string& host, int port) { next_port_[host] = port; }

  // `site` is used for edges only.
  Result<config::NodeConfig> place(config::Role role, const std::string& host, const std::string& site);

 private:
  int base_port_;
  Https https_;
  bool control_port_;
  std::map<config::Role, int> next_number_;
  std::map<std::string, int> next_port_;  // By host.
};

// For a node that shares its host with another of its role. Edges would otherwise each take every core.
void share_cores(config::NodeConfig& node, const config::Cluster& cluster);

// Lets a cluster of many hosts be tried on one machine, where hosts like 127.0.0.2 would share their ports.
void confine_to_loopback_host(config::NodeConfig& node);

}  // namespace tidewave::ops
