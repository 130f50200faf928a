// Writes the configuration with which keepalived moves floating addresses between machines.
//
// The edges of a site form a ring, and so do the routers. Each address goes to the first ready node of three:
// its owner, and the next two machines in the ring.
#pragma once

#include <filesystem>
#include <string>

#include "config/cluster.h"

namespace tidewave::ops {

struct KeepalivedOptions {
  std::string node;
  std::string interface;
  std::filesystem::path script;  // packaging/prepare-floating-addresses
};

Result<std::string> keepalived_configuration(const config::Cluster& cluster,
                                             const KeepalivedOptions& options);

}  // namespace tidewave::ops
