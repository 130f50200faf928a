// Which settings exist, and in which tables.
#pragma once

#include <string>
#include <vector>

#include "config/settings.h"

namespace tidewave::config {

struct Schema {
  Describe describe;
  // Fails on a value of the wrong type or range, or one that its struct's check(), if it has one, refuses.
  std::function<Result<>(const Values&)> check;
  // As `describe`, with these values in place of the defaults.
  std::function<void(const Values&, SettingVisitor&)> describe_with;
};

// For the role's table, and for the [[node]] tables of that role.
Schema role_schema(Role role);
// For [channels] and [channels.NAME].
Schema channel_schema();
// Whether this setting of a channel has a say in who may publish or watch it.
bool is_access_rule(std::string_view name);

struct SettingInfo {
  std::string name;
  std::string default_value;  // As TOML.
  std::string range;          // Empty for flags and text.
  std::string help;
};

std::vector<SettingInfo> list_settings(const Schema& schema);

// What a running node cannot change about itself, by name. That includes each setting whose help says that it
// "needs a restart".
std::map<std::string, std::string> fixed_at_start(const Cluster& cluster, const NodeConfig& node);
// The node's table, with the settings of its role's filled in.
NodeConfig with_role_settings(const Cluster& cluster, NodeConfig node);
// Gives `node` of `cluster` the value of one of those that it has in `started`, which has its role's
// settings. The cluster's own cannot be put back.
void put_back(const std::string& name, const NodeConfig& started, Cluster& cluster, NodeConfig& node);

}  // namespace tidewave::config
