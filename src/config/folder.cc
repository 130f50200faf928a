#include "config/folder.h"

#include <fmt/ranges.h>
#include <sys/stat.h>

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

std::uint64_t edition_number_at(std::chrono::system_clock::time_point time) {
  return std::max<std::int64_t>(time.time_since_epoch() / 1ms, 1);
}

Edition last_edition(const Cluster& cluster) {
  if (spans_machines(cluster)) {
    const std::string text = read_file(cluster.resolve(kEditionFile)).value_or("");
    std::string_view rest = text;
    const std::uint64_t number = parse_number<std::uint64_t>(take_until(rest, ' ')).value_or(0);
    return {number, std::string(trim(rest))};
  }
  const auto is_elsewhere = [&host = cluster.with_role(Role::kOrigin).front()->host](const NodeConfig& node) {
    return !faces_viewers(node.role) && node.host != host;
  };
  // Unlike the time of modification, this one is also new after an old copy was moved into place.
  struct stat facts {};
  if (std::ranges::any_of(cluster.nodes, is_elsewhere) || stat(cluster.file.c_str(), &facts) != 0) return {};
  const std::chrono::system_clock::time_point changed(facts.st_ctim.tv_sec * 1s +
                                                      facts.st_ctim.tv_nsec * 1ns);
  return {edition_number_at(changed), revision_of(read_file(cluster.file).value_or(""))};
}

std::uint64_t edition_number(const Cluster& cluster) {
  const Edition last = last_edition(cluster);
  return last.revision == cluster.revision ? last.number : 0;
}

fs::path host_folders(const Cluster& cluster) {
  return cluster.resolve("hosts");
}

bool spans_machines(const Cluster& cluster) {
  return fs::exists(host_folders(cluster)) || folder_host(cluster) ||
         fs::exists(secret_path(cluster, secret::kIssuedCertificates));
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
