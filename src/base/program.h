// The running program: where it is, and how to run another in its place.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace tidewave {

extern const char* const kVersion;
// A version without its last number. Only nodes that share it can run together.
std::string_view protocol_version(std::string_view version = kVersion);

// The running program's absolute path.
std::filesystem::path this_program();
// Those of the package's two programs, which lie side by side. Either may be the running one.
std::filesystem::path daemon_program();
std::filesystem::path tools_program();

// Runs `command` in place of this program, with the same process id. It inherits the standard
// descriptors and `kept`. Returns only if that fails.
Error replace_this_process(const std::vector<std::string>& command, const std::vector<int>& kept = {});

// For exec: the list ends with a null pointer.
std::vector<char*> pointers_to(const std::vector<std::string>& strings);
// All but the standard three. Allocates nothing.
void close_descriptors_on_exec();

}  // namespace tidewave
