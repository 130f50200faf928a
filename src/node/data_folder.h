// An origin moves to another `data_dir` only in `tidewave restart`, which takes one at a time. Otherwise a
// power cut could start all three empty. See journal/bugs/power-cut-before-a-move.md.
#pragma once

#include "node/host.h"

namespace tidewave::node {

// Whether an origin that runs on the folder `in_use` could start on the one that `setup` names.
Result<> can_change_folder(Scheduler& scheduler, const Setup& setup, const std::filesystem::path& in_use);

// Writes down which folder the origin `name` runs on. Does nothing if the disk refuses.
void note_data_folder(const config::Cluster& cluster, std::string_view name);
void forget_data_folder(const config::Cluster& cluster, std::string_view name);
// Gives the origin that folder again, if its journal is later than any in the one that `cluster` names.
bool stay_in_data_folder(config::Cluster& cluster, std::string_view name);

}  // namespace tidewave::node
