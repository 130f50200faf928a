// Fills settings structs (base/settings.h) from a loaded cluster. Loading has checked every value against the
// structs listed in config/schema.cc, so none of this fails.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "base/settings.h"
#include "config/cluster.h"

namespace tidewave::config {

// Calls describe() on one or more settings structs.
using Describe = std::function<void(SettingVisitor&)>;

// Sets the described fields that `values` names, and ignores other names. Fails on the first bad value.
Result<> assign(const Values& values, const Describe& describe);

template <class Settings>
Settings overridden(Settings settings, const Values& values) {
  assign(values, [&](SettingVisitor& visitor) { settings.describe(visitor); });
  return settings;
}

// The defaults, then the role's table, then the node's own.
template <class Settings>
Settings settings_of(const Cluster& cluster, const NodeConfig& node, Settings defaults = {}) {
  return overridden(overridden(std::move(defaults), cluster.settings.at(node.role)), node.settings);
}

// A channel's `own` values, then the keys directly under [channels], then the defaults that follow from
// those.
Values channel_values(const Cluster& cluster, Values own = {});

// For channels without a table of their own: the keys directly under [channels].
template <class Settings>
Settings channel_defaults(const Cluster& cluster) {
  return overridden(Settings{}, channel_values(cluster));
}

// One for each [channels.NAME] table.
template <class Settings, class Map = std::map<std::string, Settings>>
Map channel_settings(const Cluster& cluster) {
  Map all;
  for (const auto& [name, values] : cluster.channels) {
    all.emplace(name, overridden(Settings{}, channel_values(cluster, values)));
  }
  return all;
}

template <class Settings>
Settings settings_of_channel(const Cluster& cluster, const std::string& name) {
  const auto own = cluster.channels.find(name);
  return overridden(Settings{},
                    channel_values(cluster, own == cluster.channels.end() ? Values() : own->second));
}

}  // namespace tidewave::config
