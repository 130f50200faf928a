// `tidewave restore`: puts a backup in place of this machine's data folders.
#pragma once

#include "config/cluster.h"

namespace tidewave::ops {

struct RestoreOptions {
  bool allow_missing = false;  // Takes a backup that lacks files, or the end of its journal.
  bool undo_rules = false;     // Keeps none of what origin/storage/later_rules.h names.
  std::vector<std::filesystem::path> rules_from;  // Folders with the journals of other machines' origins.
};

// `backup` is a copy of any origin's folder. The machine's first origin gets it, and its others are emptied,
// to be filled by that one. What they held is moved to a subfolder. Fails, and changes nothing, while a node
// runs, or if the backup is not whole.
Result<> restore(const config::Cluster& cluster, const std::filesystem::path& backup,
                 const RestoreOptions& options);

}  // namespace tidewave::ops
