// Makes a cluster's secrets, and hands each machine those of its own roles.
//
// The operator's folder holds every secret. A cluster on many machines also has hosts/<host>/ in it: all that
// this host needs, to be copied there.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "config/cluster.h"

namespace tidewave::ops {

// The files of keys and tokens that nodes of `role` read.
std::vector<std::string> secrets_of(config::Role role);

// Writes the operator's secrets, and sets the cluster's id and token checks to match. Its nodes must be
// placed.
Result<> create_secrets(config::Cluster& cluster);

// Brings hosts/ up to date with the saved cluster and the operator's keys. Existing certificates stay.
Result<> write_host_folders(const config::Cluster& cluster);

std::filesystem::path host_folders(const config::Cluster& cluster);

// Whether `init` wrote this folder from a hosts file.
bool spans_machines(const config::Cluster& cluster);

// The host that this folder was written for. The operator's folder has none.
std::optional<std::string> folder_host(const config::Cluster& cluster);

}  // namespace tidewave::ops
