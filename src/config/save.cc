// Writes cluster.toml, laid out for people to edit.
#include <toml++/toml.h>

#include <sstream>

#include "config/cdns.h"
#include "config/cluster.h"
#include "config/files.h"
#include "config/sites.h"

namespace tidewave::config {
namespace {

auto to_node(const auto& scalar) {
  return toml::value(scalar);
}

toml::array to_node(const std::vector<std::string>& texts) {
  toml::array array;
  array.insert(array.cend(), texts.begin(), texts.end());
  return array;
}

std::string literal(const Value& value) {
  std::ostringstream out;
  const auto print = [&](const auto& held) {
    out << toml::toml_formatter(to_node(held), toml::format_flags::allow_unicode_strings);
  };
  std::visit(print, value);
  return out.str();
}

std::string line(std::string_view key, const Value& value) {
  return fmt::format("{} = {}\n", key, literal(value));
}

std::string lines(const Values& values) {
  std::string text;
  for (const auto& [key, value] : values) text += line(key, value);
  return text;
}

std::string settings_tables(const Cluster& cluster) {
  std::string text = "\n# Settings for all nodes of a role. A [[node]] table can override any of them.\n";
  for (const auto& [role, values] : cluster.settings)
    text += fmt::format("[{}]\n{}\n", to_string(role), lines(values));
  text += "# Settings for all channels. A [channels.NAME] table can override any of them.\n";
  text += "[channels]\n" + lines(cluster.channel_defaults);
  for (const auto& [name, values] : cluster.channels) {
    text += fmt::format("\n[channels.{}]\n{}", literal(name), lines(values));
  }
  return text;
}

}  // namespace

std::string token_table(const Cluster& cluster) {
  return "\n[token_checksums]\n" + line("ingest", cluster.ingest_token.hex());
}

std::string to_toml(const Revoked& revoked) {
  std::string text;
  for (const auto& [serial, host] : revoked)
    text += "\n[[revoked]]\n" + line("host", host) + line("serial", serial);
  return text;
}

std::string to_toml(const NodeConfig& node) {
  std::string text = "\n[[node]]\n" + line("name", node.name) +
                     line("role", std::string(to_string(node.role))) + line("host", node.host);
  if (node.role == Role::kEdge) text += line("site", node.site);
  if (!node.region.empty()) text += line("region", node.region);
  for (const PortField& field : kPortFields) {
    if (node.*field.member != 0) text += line(field.name, std::int64_t{node.*field.member});
  }
  if (!node.public_url.empty()) text += line("public_url", node.public_url);
  if (!node.floating_address.empty()) text += line("floating_address", node.floating_address);
  if (node.drained) text += line("drained", true);
  if (node.advertise) text += line("advertise", to_string(*node.advertise));
  if (node.role == Role::kOrigin) text += line("data_dir", node.data_dir.string());
  if (node.public_key) text += line("public_key", node.public_key->hex());
  return text + lines(node.settings);
}

Result<> save(const Cluster& cluster) {
  std::string text =
      "# A Tidewave cluster. This file holds no secret, and every machine has the same copy.\n"
      "# `tidewave reference settings` lists the settings. After an edit, run `tidewave reload`.\n\n";
  text += line("id", cluster.id) + line("mutual_tls", cluster.mutual_tls);
  text += line("admin_public_key", cluster.admin_key.hex());
  text += settings_tables(cluster) + sites_to_toml(cluster) + cdns_to_toml(cluster) + token_table(cluster) +
          to_toml(cluster.revoked);
  for (const NodeConfig& node : cluster.nodes) text += to_toml(node);
  return write_file(cluster.file, text);
}

}  // namespace tidewave::config
