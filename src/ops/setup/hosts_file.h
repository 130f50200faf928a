// The file from which `tidewave init --hosts` lays out a cluster on many machines. docs/deployment.md shows
// one.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "config/cluster.h"

namespace tidewave::ops {

// A cluster with its nodes and settings, but no id, file or tokens yet.
Result<config::Cluster> read_hosts_file(const std::filesystem::path& file);

// "rack{08..10}" gives rack08, rack09 and rack10. A name without braces gives itself.
Result<std::vector<std::string>> expand_range(std::string_view pattern);

}  // namespace tidewave::ops
