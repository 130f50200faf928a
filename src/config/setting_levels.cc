#include "config/setting_levels.h"

#include <algorithm>

#include "base/assets.h"
#include "config/toml_reader.h"

namespace tidewave::config {
namespace {

bool takes_new_settings(Level level) {
  return level == 0 || level >= kLevel;
}

bool was_known_before(std::string_view table, std::string_view setting) {
  static const toml::table kEarlier =
      TomlFile::parse("", std::string(asset("config/earlier_settings.toml"))).value().root;
  const toml::array* names = kEarlier[table].as_array();
  return names != nullptr && std::ranges::any_of(*names, [&](const toml::node& name) {
           return name.value<std::string_view>() == setting;
         });
}

std::string why_it_waits(std::string_view setting, Level level) {
  return fmt::format(
      "`{}` needs level {}, and the cluster is at level {}; run `tidewave upgrade --finish` first", setting,
      kLevel, level);
}

// `node` is all that the file has under one name at its top.
const toml::key* find_new_setting(std::string_view kind, const toml::node& node) {
  if (const toml::array* list = node.as_array()) {
    for (const toml::node& item : *list) {
      if (const toml::key* found = find_new_setting(kind, item)) return found;
    }
  } else if (const toml::table* table = node.as_table()) {
    const std::string_view role = (*table)["role"].value_or(std::string_view());
    for (const auto& [key, value] : *table) {
      if (!value.is_table() && !was_known_before(kind, key) && !was_known_before(role, key)) return &key;
      if (const toml::key* found = find_new_setting(kind, value)) return found;
    }
  }
  return nullptr;
}

}  // namespace

Result<> check_file_at_level(const Cluster& cluster, Level level) {
  if (takes_new_settings(level)) return {};
  const auto file = TomlFile::parse(cluster.file, std::string(cluster.text.view()));
  if (!file) return fail(file.error());
  for (const auto& [kind, node] : file->root) {
    if (const toml::key* key = was_known_before("top", kind) ? find_new_setting(kind, node) : &kind)
      return fail("{}:{}: {}", file->name, key->source().begin.line, why_it_waits(*key, level));
  }
  return {};
}

Result<> check_channel_at_level(const Values& settings, Level level) {
  if (takes_new_settings(level)) return {};
  for (const auto& [name, value] : settings) {
    if (!was_known_before("channels", name)) return fail("{}", why_it_waits(name, level));
  }
  return {};
}

}  // namespace tidewave::config
