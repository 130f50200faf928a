// For the commands that need the whole cluster stopped.
#pragma once

#include "config/cluster.h"

namespace tidewave::ops {

// The names of the nodes that still run, or "". With no origin to ask, joined edges are known from the
// journals in this machine's data folders and in `backups`.
std::string still_running(const config::Cluster& cluster, std::vector<std::filesystem::path> backups = {});

}  // namespace tidewave::ops
