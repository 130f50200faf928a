// The folder around cluster.toml. The operator's holds every secret. A cluster on many machines also has
// hosts/<host>/ in it: all that this host needs, to be copied there.
#pragma once

#include "config/cluster.h"

namespace tidewave::config {

// In a host's folder. It holds the host's name.
inline constexpr std::string_view kHostFile = "host";
// Counts the steps by which the shared keys have been rotated. Every host has it, so a shield can tell
// outdated keys without holding any.
inline constexpr std::string_view kKeyRotationsFile = "key-rotations";

// The files of keys that all nodes of `role` share.
std::vector<std::string> secrets_of(Role role);
// A checksum of those keys, which shows copies that differ.
std::string keys_revision(const Cluster& cluster, Role role);
// Likewise of all that cluster.toml says about who may call, publish and watch.
std::string access_revision(const Cluster& cluster);
// The number in kKeyRotationsFile, or 0 before the first rotation.
std::uint64_t key_rotations(const Cluster& cluster);

std::filesystem::path host_folders(const Cluster& cluster);

// Whether `init` wrote this folder from a hosts file.
bool spans_machines(const Cluster& cluster);

// The host that this folder was written for. The operator's folder has none.
std::optional<std::string> folder_host(const Cluster& cluster);

// The command that runs one node.
std::vector<std::string> node_command(const Cluster& cluster, const NodeConfig& node);

}  // namespace tidewave::config
