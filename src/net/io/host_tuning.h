// What an edge's host must provide for the edge to carry the most viewers. It runs without any of it.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace tidewave::net {

// The package's file for sysctl.d.
std::string_view wanted_sysctls();
// Those of its lines that the host's values do not meet. A higher number does.
std::vector<std::string> missing_sysctls(const std::filesystem::path& proc_sys = "/proc/sys");
// Those, and what the acknowledgement filter lacks, each in words for an operator.
std::vector<std::string> missing_tuning(const Result<>& xdp, const Result<>& socket_filter);

}  // namespace tidewave::net
