#include "config/stored_settings.h"

#include <nlohmann/json.hpp>

#include "base/assets.h"
#include "config/channel_tables.h"
#include "config/paid_channels.h"
#include "config/units.h"
#include "edge/settings.h"
#include "origin/settings.h"

namespace tidewave::config {
namespace {

using nlohmann::json;

std::optional<Value> value_from_json(const json& given) {
  if (given.is_boolean()) return given.get<bool>();
  if (given.is_number_integer()) return given.get<std::int64_t>();
  if (given.is_string()) return given.get<std::string>();
  if (given.is_array() && std::all_of(given.begin(), given.end(), std::mem_fn(&json::is_string)))
    return given.get<std::vector<std::string>>();
  return std::nullopt;
}

Result<> check_is_channel_setting(const std::string& name) {
  static const std::vector<std::string> kKnown = [] {
    std::vector<std::string> names;
    for (SettingInfo& setting : list_settings(channel_schema())) names.push_back(std::move(setting.name));
    return names;
  }();
  if (std::ranges::count(kKnown, name) != 0) return {};
  return fail("`{}` is not a setting of a channel; {}", name, cure_for_unknown(name, kKnown));
}

Result<> check_each_setting(const Values& values) {
  const Schema schema = channel_schema();
  for (const auto& [name, value] : values) {
    if (auto known = check_is_channel_setting(name); !known) return known;
    if (auto valid = schema.check({{name, value}}); !valid) return valid;
  }
  return {};
}

// What an earlier release stored may have settings that are gone.
Result<Values> read_stored(std::string_view json_text) {
  return patched({}, json_text).map([](Values values) {
    std::erase_if(values, [](const auto& setting) { return is_removed_setting(setting.first); });
    return values;
  });
}

Values own_table(const Cluster& cluster, const std::string& channel, Values stored) {
  const auto listed = cluster.channels.find(channel);
  Values own = listed == cluster.channels.end() ? Values() : listed->second;
  own.merge(stored);
  return own;
}

// Writes each setting as a property of a JSON schema, with its value as the default.
class SchemaWriter final : public SettingVisitor {
 public:
  json properties;

  void flag(std::string_view name, bool& value, std::string_view help) override {
    add(name, "boolean", value, help);
  }
  void text(std::string_view name, std::string& value, std::string_view help) override {
    add(name, "string", value, help);
  }
  void texts(std::string_view name, std::vector<std::string>& value, std::string_view help) override {
    add(name, "array", value, help)["items"] = {{"type", "string"}};
  }
  void number(std::string_view name, std::int64_t& value, Range<std::int64_t> range,
              std::string_view help) override {
    add(name, "integer", value, help).update({{"minimum", range.least}, {"maximum", range.most}});
  }
  void size(std::string_view name, ByteSize& value, Range<std::uint64_t> range,
            std::string_view help) override {
    add(name, "string", format_size(value),
        fmt::format(R"({} From "{}" to "{}".)", help, format_size({range.least}), format_size({range.most})));
  }
  void duration(std::string_view name, Duration& value, Range<Duration> range,
                std::string_view help) override {
    add(name, "string", format_duration(value),
        fmt::format(R"({} From "{}" to "{}".)", help, format_duration(range.least),
                    format_duration(range.most)));
  }

 private:
  json& add(std::string_view name, std::string_view type, const json& value, std::string_view help) {
    return properties[std::string(name)] = {{"type", type}, {"default", value}, {"description", help}};
  }
};

}  // namespace

bool has_channel_api(const Cluster& cluster) {
  return std::ranges::any_of(cluster.with_role(Role::kOrigin), [&](const NodeConfig* node) {
    return !settings_of<origin::Settings>(cluster, *node).api_key_sha256.empty();
  });
}

Cluster channel_tables(const Cluster& cluster, const timeline::StoredSettings& stored) {
  Cluster tables{.channel_defaults = cluster.channel_defaults, .channels = cluster.channels};
  for (const auto& [name, channel] : stored.channels)
    tables.channels[name].merge(stored_values(stored, name));
  return tables;
}

Result<Values> patched(Values values, std::string_view json_text) {
  const json patch = json::parse(json_text, nullptr, false);
  if (!patch.is_object()) return fail(R"(the body must be a JSON object, like {{"rewind_window": "4h"}})");
  for (const auto& [name, given] : patch.items()) {
    if (given.is_null()) {
      if (const auto known = check_is_channel_setting(name); !known) return fail(known.error());
      values.erase(name);
    } else if (auto value = value_from_json(given)) {
      values[name] = *std::move(value);
    } else {
      return fail("`{}` must be true or false, a whole number, a text or a list of texts", name);
    }
  }
  return values;
}

Values stored_values(const timeline::StoredSettings& stored, std::string_view channel) {
  const auto found = stored.channels.find(channel);
  return found == stored.channels.end() ? Values()
                                        : read_stored(found->second.json.view()).value_or(Values());
}

json values_json(const Values& values) {
  json object = json::object();
  for (const auto& [name, value] : values)
    object[name] = std::visit([](const auto& held) { return json(held); }, value);
  return object;
}

Result<> check_stored_values(const Cluster& cluster, const std::string& channel, const Values& values) {
  if (auto valid = check_each_setting(values); !valid) return valid;
  const Values own = own_table(cluster, channel, values);
  const Values all = channel_values(cluster, own);
  const auto settings = overridden(edge::ChannelSettings(), all);
  const auto is_blind = [&](const NodeConfig& node) {
    return node.role == Role::kEdge && settings_of<edge::Settings>(cluster, node).country_database.empty();
  };
  if (!settings.countries.empty() && std::ranges::any_of(cluster.nodes, is_blind))
    return fail("`countries` needs a `country_database` at every edge; set it under [edge] in cluster.toml");
  return channel_schema()
      .check(all)
      .and_then([&] { return check_is_guarded(own, settings.require_entry); })
      .and_then([&] { return settings.require_entry ? check_tokens_are_encrypted(cluster) : Result<>(); });
}

Result<> check_says_who_may_watch(const Cluster& cluster, const std::string& channel,
                                  std::string_view json_text) {
  return read_stored(json_text).and_then([&](const Values& values) {
    return check_each_setting(values).and_then([&] {
      const Values own = own_table(cluster, channel, values);
      return check_is_guarded(
          own, overridden(edge::ChannelSettings(), channel_values(cluster, own)).require_entry);
    });
  });
}

json effective_json(const Cluster& cluster, const std::string& channel, const Values& stored) {
  SchemaWriter writer;
  channel_schema().describe_with(channel_values(cluster, own_table(cluster, channel, stored)), writer);
  json effective;
  for (const auto& [name, property] : writer.properties.items()) effective[name] = property["default"];
  return effective;
}

std::string openapi_text() {
  SchemaWriter writer;
  channel_schema().describe(writer);
  // A generated client would send a "default", and so override the file's [channels].
  for (json& property : writer.properties) {
    property["example"] = property["default"];
    property.erase("default");
  }
  auto description = nlohmann::ordered_json::parse(asset("config/openapi.json"));
  description["components"]["schemas"]["Settings"]["properties"] = writer.properties;
  for (json& property : writer.properties) {
    property.erase("description");
    property.erase("example");
    property["nullable"] = true;
  }
  description["components"]["schemas"]["Patch"]["properties"] = writer.properties;
  return description.dump(2) + "\n";
}

}  // namespace tidewave::config
