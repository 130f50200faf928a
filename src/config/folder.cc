#include "config/folder.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/program.h"
#include "base/text.h"
#include "config/files.h"
#include "config/joined_edges.h"
#include "config/schema.h"
#include "config/secrets.h"
#include "config/settings.h"
#include "origin/settings.h"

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
    all += retired_key_lines(read_retired_keys(cluster, name));
  }
  return revision_of(all);
}

std::string access_revision(const Cluster& cluster) {
  Revoked revoked = cluster.revoked;
  std::erase_if(revoked, [](const auto& one) { return one.second.starts_with(kInvitationHolder); });
  std::string all = cluster.admin_key.hex() + token_table(cluster) + to_toml(revoked);
  for (const NodeConfig& node : cluster.nodes) {
    if (!node.joined_cell) all += node.public_key.value_or(PublicKey()).hex();
    if (node.role == Role::kOrigin) all += settings_of<origin::Settings>(cluster, node).api_key_sha256;
  }
  for (const auto& [name, cdn] : cluster.cdns) all += cdn.key.hex();
  const auto add_rules = [&](std::string_view channel, const Values& values) {
    for (const auto& [name, value] : values) {
      if (!is_access_rule(name)) continue;
      std::visit([&, &key = name](const auto& held) { all += fmt::format("\n{} {} {}", channel, key, held); },
                 value);
    }
  };
  add_rules("", cluster.channel_defaults);
  for (const auto& [channel, values] : cluster.channels) add_rules(channel, values);
  return revision_of(all);
}

std::uint64_t key_rotations(const Cluster& cluster) {
  const std::string text = read_file(cluster.resolve(kKeyRotationsFile)).value_or("");
  std::string_view lines = text;
  return parse_number<std::uint64_t>(trim(take_until(lines, '\n'))).value_or(0);
}

fs::path host_folders(const Cluster& cluster) {
  return cluster.resolve("hosts");
}

bool spans_machines(const Cluster& cluster) {
  return presence_of(host_folders(cluster)) == Presence::kThere || folder_host(cluster) ||
         presence_of(secret_path(cluster, secret::kIssuedCertificates)) == Presence::kThere;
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
