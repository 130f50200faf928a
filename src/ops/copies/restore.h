// `tidewave restore`: puts a backup in place of this machine's data folders.
#pragma once

#include "config/cluster.h"

namespace tidewave::ops {

struct RestoreOptions {
  // Takes a backup that lacks files, or the end of its journal, and so saves the rest. Off, as what is
  // missing is then lost for good. Turn it on if there is no whole copy. See journal/archive.md.
  bool allow_missing = false;
  // Keeps none of what origin/storage/later_rules.h names, and so undoes a take-down that was a mistake. Off,
  // as revoked viewers get in again. Turn it on for such a mistake, or if no later journal is left. Neither
  // has a figure to measure. See journal/bugs/restore-undoes-denials.md.
  bool undo_rules = false;
  std::vector<std::filesystem::path> rules_from;  // Folders with the journals of other machines' origins.
};

// `backup` is a copy of any origin's folder. The machine's first origin gets it, and its others are emptied,
// to be filled by that one. What they held is moved to a subfolder. Fails, and changes nothing, while a node
// runs, or if the backup is not whole.
Result<> restore(const config::Cluster& cluster, const std::filesystem::path& backup,
                 const RestoreOptions& options);

}  // namespace tidewave::ops
