// The version of the program that a restart would run.
#pragma once

#include <optional>
#include <string>

namespace tidewave::node {

// Runs it to ask, and blocks for up to a few seconds. None if it does not say.
std::optional<std::string> installed_version(const std::string& program);

}  // namespace tidewave::node
