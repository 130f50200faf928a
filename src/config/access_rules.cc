#include "config/access_rules.h"

namespace tidewave::config {
namespace {

void take_api_key(Values& values, const Values& newer) {
  const std::string name = "api_key_sha256";
  values.erase(name);
  if (const auto key = newer.find(name); key != newer.end()) values.insert(*key);
}

}  // namespace

void take_node_keys(Cluster& cluster, const Cluster& newer, std::string_view self) {
  cluster.revoked = newer.revoked;
  std::map<std::string_view, std::optional<PublicKey>> keys;
  for (const NodeConfig& node : newer.nodes) keys.emplace(node.name, node.public_key);
  for (NodeConfig& node : cluster.nodes) {
    if (!node.joined_cell && node.name != self) node.public_key = keys[node.name];
  }
}

void take_access_rules(Cluster& cluster, const Cluster& newer, std::string_view self) {
  take_node_keys(cluster, newer, self);
  cluster.ingest_token = newer.ingest_token;
  cluster.channel_defaults = newer.channel_defaults;
  cluster.channels = newer.channels;
  cluster.cdns = newer.cdns;
  take_api_key(cluster.settings.at(Role::kOrigin), newer.settings.at(Role::kOrigin));
  for (NodeConfig& node : cluster.nodes) {
    if (node.role != Role::kOrigin) continue;
    if (const auto later = newer.find(node.name)) take_api_key(node.settings, (*later)->settings);
  }
}

}  // namespace tidewave::config
