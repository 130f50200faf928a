// Reloads a node of this machine without the admin credential, which a fleet's hosts do not have.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>

#include "base/result.h"

namespace tidewave::ops {

// Sends SIGHUP to `pid`, which runs the node `name`, and reads the outcome from the node's admin port.
Result<> reload_by_signal(const std::filesystem::path& file, const std::string& name, pid_t pid);

}  // namespace tidewave::ops
