// A node that cannot start on a cluster.toml that was sent to it would never hear of the mended one. So it
// keeps the last one that it ran on, and starts on that instead. See journal/bugs/applying-under-faults.md.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "config/cluster.h"

namespace tidewave::node {

// Does nothing in the operator's folder, or if the disk refuses.
void keep_last_good_file(const std::filesystem::path& file, std::string_view node, std::string_view text);

// None if it is what `file` holds now, if that has removed the node, or if it was edited on this host: its
// editor must see the error.
std::optional<config::Cluster> last_good_file(const std::filesystem::path& file, std::string_view node);

}  // namespace tidewave::node
