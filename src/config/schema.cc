#include "config/schema.h"

#include <fmt/ranges.h>

#include "config/host_settings.h"
#include "config/router_settings.h"
#include "config/units.h"
#include "edge/settings.h"
#include "ingest/settings.h"
#include "origin/settings.h"
#include "shield/settings.h"

namespace tidewave::config {
namespace {

template <class Settings>
Result<> check_against(const Values& values) {
  Settings settings;
  Result<> assigned = assign(values, [&](SettingVisitor& visitor) { settings.describe(visitor); });
  if constexpr (requires { settings.check(); }) {
    if (assigned) return settings.check();
  }
  return assigned;
}

template <class... Settings>
Schema schema_of() {
  return {.describe = [](SettingVisitor& visitor) { (Settings().describe(visitor), ...); },
          .check =
              [](const Values& values) {
                Result<> outcome;
                ((outcome = outcome ? check_against<Settings>(values) : outcome), ...);
                return outcome;
              },
          .describe_with =
              [](const Values& values, SettingVisitor& visitor) {
                (overridden(Settings(), values).describe(visitor), ...);
              }};
}

class Lister final : public SettingVisitor {
 public:
  std::vector<SettingInfo> settings;

  void flag(std::string_view name, bool& value, std::string_view help) override {
    add(name, value ? "true" : "false", "", help);
  }
  void text(std::string_view name, std::string& value, std::string_view help) override {
    add(name, quote(value), "", help);
  }
  void texts(std::string_view name, std::vector<std::string>& value, std::string_view help) override {
    add(name, fmt::format("{}", value), "", help);
  }
  void number(std::string_view name, std::int64_t& value, Range<std::int64_t> range,
              std::string_view help) override {
    add(name, std::to_string(value), fmt::format("{} to {}", range.least, range.most), help);
  }
  void size(std::string_view name, ByteSize& value, Range<std::uint64_t> range,
            std::string_view help) override {
    add(name, quote(format_size(value)), format_size({range.least}) + " to " + format_size({range.most}),
        help);
  }
  void duration(std::string_view name, Duration& value, Range<Duration> range,
                std::string_view help) override {
    add(name, quote(format_duration(value)),
        format_duration(range.least) + " to " + format_duration(range.most), help);
  }

 private:
  static std::string quote(const std::string& text) { return '"' + text + '"'; }

  void add(std::string_view name, std::string default_value, std::string range, std::string_view help) {
    settings.push_back({std::string(name), std::move(default_value), std::move(range), std::string(help)});
  }
};

}  // namespace

Schema role_schema(Role role) {
  if (role == Role::kOrigin) return schema_of<HostSettings, HttpsSettings, origin::Settings>();
  if (role == Role::kShield) return schema_of<HostSettings, shield::Settings>();
  if (role == Role::kRouter) return schema_of<HostSettings, HttpsSettings, RouterSettings>();
  return schema_of<HostSettings, HttpsSettings, edge::Settings>();
}

Schema channel_schema() {
  return schema_of<ingest::ChannelSettings, edge::ChannelSettings>();
}

// The edges' settings count unless they are named here, so that a new one cannot be forgotten.
bool is_access_rule(std::string_view name) {
  static const std::vector<SettingInfo> kOfEdges = list_settings(schema_of<edge::ChannelSettings>());
  return name == "ingest_key_sha256" ||
         (name != "max_sites" && name != "reserve" &&
          std::ranges::find(kOfEdges, name, &SettingInfo::name) != kOfEdges.end());
}

std::vector<SettingInfo> list_settings(const Schema& schema) {
  Lister lister;
  schema.describe(lister);
  return std::move(lister.settings);
}

std::map<std::string, std::string> fixed_at_start(const Cluster& cluster, const NodeConfig& node) {
  std::map<std::string, std::string> fixed{{"id", cluster.id},
                                           {"mutual_tls", cluster.mutual_tls ? "true" : "false"},
                                           {"site", node.site},
                                           {"data_dir", node.data_dir.string()}};
  for (const PortField& field : kPortFields) fixed.emplace(field.name, std::to_string(node.*field.member));

  Lister lister;
  role_schema(node.role).describe_with(with_role_settings(cluster, node).settings, lister);
  for (const SettingInfo& setting : lister.settings) {
    if (setting.help.find("needs a restart") != std::string::npos)
      fixed[setting.name] = setting.default_value;
  }
  return fixed;
}

NodeConfig with_role_settings(const Cluster& cluster, NodeConfig node) {
  node.settings.merge(Values(cluster.settings.at(node.role)));
  return node;
}

void put_back(const std::string& name, const NodeConfig& started, Cluster& cluster, NodeConfig& node) {
  if (name == "site") node.site = started.site;
  if (name == "data_dir") node.data_dir = started.data_dir;
  for (const PortField& field : kPortFields) {
    if (name == field.name) node.*field.member = started.*field.member;
  }
  // In the role's table, as a joined edge has none of its own.
  Values& of_role = cluster.settings.at(node.role);
  node.settings.erase(name);
  of_role.erase(name);
  if (const auto value = started.settings.find(name); value != started.settings.end()) of_role.insert(*value);
}

}  // namespace tidewave::config
