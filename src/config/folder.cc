#include "config/folder.h"

#include "base/program.h"
#include "base/text.h"
#include "config/files.h"
#include "config/secrets.h"

namespace tidewave::config {

namespace fs = std::filesystem;

std::vector<std::string> secrets_of(Role role) {
  std::vector<std::string> names{secret::node_token(role)};
  if (faces_viewers(role)) {
    for (const auto name : {secret::kSessionKeys, secret::kEntryKeys, secret::kTicketKeys})
      names.emplace_back(name);
  }
  return names;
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
