// One command at a time changes a cluster's folder, or stops its nodes.
#pragma once

#include "config/cluster.h"

namespace tidewave::ops {

// Waits for any other such command, and keeps the folder until this process ends. Call it once.
Result<config::Cluster> lock_and_load(const std::filesystem::path& file);

}  // namespace tidewave::ops
