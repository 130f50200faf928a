// `tidewave restore`: puts a backup in place of this machine's data folders.
#pragma once

#include "config/cluster.h"

namespace tidewave::ops {

// `backup` is a copy of any origin's folder. The machine's first origin gets it, and its others are emptied,
// to be filled by that one. What they held is moved to a subfolder. Fails, and changes nothing, while a node
// runs, or unless `allow_missing` if the backup lacks a file that it lists.
Result<> restore(const config::Cluster& cluster, const std::filesystem::path& backup, bool allow_missing);

}  // namespace tidewave::ops
