// What an origin checks before it restarts with another `data_dir`.
#pragma once

#include "node/host.h"

namespace tidewave::node {

// Whether an origin that runs on the folder `in_use` could start on the one that `setup` names.
Result<> can_change_folder(Scheduler& scheduler, const Setup& setup, const std::filesystem::path& in_use);

}  // namespace tidewave::node
