// Makes a cluster's secrets, and hands each machine those of its own roles.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "config/folder.h"

namespace tidewave::ops {

// Writes the operator's secrets, and sets the cluster's id and token checks to match. Its nodes must be
// placed.
Result<> create_secrets(config::Cluster& cluster);

// Brings hosts/ up to date with the saved cluster and the operator's keys. Existing certificates stay.
Result<> write_host_folders(const config::Cluster& cluster);

}  // namespace tidewave::ops
