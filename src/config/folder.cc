#include "config/folder.h"

#include "base/program.h"
#include "base/text.h"
#include "config/files.h"
#include "config/secrets.h"

namespace tidewave::config {

namespace fs = std::filesystem;

std::vector<std::string> secrets_of(Role role) {
  std::vector<std::string> names;
  if (faces_viewers(role)) {
    for (const auto name : {secret::kSessionKeys, secret::kEntryKeys}) names.emplace_back(name);
  }
  return names;
}

std::string keys_revision(const Cluster& cluster, Role role) {
  std::string all;
  for (const std::string& name : secrets_of(role)) {
    for (const std::string& key : read_keys(cluster, name).value_or(std::vector<std::string>()))
      all += fmt::format("{} {}\n", name, key);
  }
  return revision_of(all);
}

fs::path host_folders(const Cluster& cluster) {
  return cluster.resolve("hosts");
}

bool spans_machines(const Cluster& cluster) {
  return fs::exists(host_folders(cluster)) || folder_host(cluster);
}

std::optional<std::string> folder_host(const Cluster& cluster) {
  const auto text = read_file(cluster.resolve(kHostFile));
  if (!text) return std::nullopt;
  std::string_view lines = *text;
  return std::string(trim(take_until(lines, '\n')));
}

std::vector<std::string> node_command(const Cluster& cluster, const NodeConfig& node) {
  return {daemon_program(), std::string(to_string(node.role)), "--config", cluster.file, "--name", node.name};
}

}  // namespace tidewave::config
