#include "config/toml_reader.h"

#include <algorithm>
#include <numeric>

#include "config/channel_tables.h"
#include "config/files.h"

namespace tidewave::config {
namespace {

// Other types become a value that no setting accepts, so that the setting's own error describes them.
Value value_of(const toml::node& node) {
  if (const toml::array* array = node.as_array();
      array && (array->empty() || array->is_homogeneous<std::string>())) {
    std::vector<std::string> texts;
    for (const toml::node& text : *array) texts.emplace_back(text.value_or(""));
    return texts;
  }
  if (const auto* flag = node.as_boolean()) return flag->get();
  if (const auto* number = node.as_integer()) return number->get();
  if (const auto* text = node.as_string()) return text->get();
  return std::numeric_limits<std::int64_t>::min();
}

std::size_t edit_distance(std::string_view a, std::string_view b) {
  std::vector<std::size_t> row(b.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : a) {
    std::size_t diagonal = row[0]++;
    for (std::size_t i = 1; i < row.size(); ++i) {
      const std::size_t replaced = diagonal + (std::tolower(letter) == b[i - 1] ? 0 : 1);
      diagonal = std::exchange(row[i], std::min({replaced, row[i] + 1, row[i - 1] + 1}));
    }
  }
  return row.back();
}

// The parser recurses once for each part of a dotted key, and has no limit of its own for that.
bool has_overlong_line(std::string_view text) {
  constexpr std::size_t kMostDots = 2000;
  std::size_t dots = 0;
  return std::ranges::any_of(text,
                             [&](char c) { return (dots = c == '\n' ? 0 : dots + (c == '.')) > kMostDots; });
}

}  // namespace

bool is_removed_setting(std::string_view key) {
  return key == "delta" || key == "prompt_proxy" || key == "format";
}

std::string cure_for_unknown(std::string_view key, const std::vector<std::string>& known) {
  if (is_removed_setting(key))
    return "0.5.0 has removed it, and nothing takes its place: delete it, as the upgrade steps in "
           "CHANGELOG.md say";
  const auto distance = [&](const std::string& name) { return edit_distance(key.substr(0, 64), name); };
  const auto nearest = std::ranges::min_element(known, {}, distance);
  if (nearest != known.end() && distance(*nearest) <= 1 + key.size() / 3) {
    return fmt::format("did you mean `{}`?", *nearest);
  }
  return "remove it, or see `tidewave reference settings` for where it belongs";
}

Result<TomlFile> TomlFile::read(const std::filesystem::path& path) {
  return read_file(path).and_then([&](std::string text) { return parse(path, std::move(text)); });
}

Result<TomlFile> TomlFile::parse(std::string name, std::string text) {
  if (text.find('\0') != std::string::npos) return fail("{}: is not UTF-8 text; save it as UTF-8", name);
  if (has_overlong_line(text)) return fail("{}: a line has over 2,000 dots; split it", name);
  try {
    toml::table root = toml::parse(text);
    return TomlFile{std::move(name), std::move(text), std::move(root)};
  } catch (const toml::parse_error& error) {
    return fail("{}:{}: not valid TOML: {}", name, error.source().begin.line, error.description());
  }
}

const toml::node* TableReader::find(std::string_view key, bool required) {
  known_.emplace_back(key);
  const toml::node* node = table_.get(key);
  if (node == nullptr && required) reject(key, fmt::format("`{}` is missing from this table; add it", key));
  return node;
}

void TableReader::read(std::string_view key, const toml::node* node, const Describe& describe) {
  if (node == nullptr) return;
  const auto assigned = assign({{std::string(key), value_of(*node)}}, describe);
  if (!assigned) reject(key, assigned.error().message);
}

std::string TableReader::text(std::string_view key, std::optional<std::string> fallback) {
  const toml::node* node = find(key, !fallback);
  if (node != nullptr && node->is_string()) return node->as_string()->get();
  std::string value = std::move(fallback).value_or("");
  read(key, node, [&](SettingVisitor& visit) { visit.text(key, value, ""); });
  return value;
}

std::int64_t TableReader::number(std::string_view key, Range<std::int64_t> range,
                                 std::optional<std::int64_t> fallback) {
  std::int64_t value = fallback.value_or(range.least);
  read(key, find(key, !fallback), [&](SettingVisitor& visit) { visit.number(key, value, range, ""); });
  return value;
}

double TableReader::real(std::string_view key, Range<double> range, std::optional<double> fallback) {
  const toml::node* node = find(key, !fallback);
  const std::optional<double> value = node != nullptr ? node->value<double>() : fallback;
  if (node != nullptr && !(value >= range.least && value <= range.most)) {
    reject(key,
           fmt::format("`{}` must be a number from {} to {}, without quotes", key, range.least, range.most));
    return range.least;
  }
  return value.value_or(range.least);
}

Duration TableReader::duration(std::string_view key, Range<Duration> range,
                               std::optional<Duration> fallback) {
  Duration value = fallback.value_or(range.least);
  read(key, find(key, !fallback), [&](SettingVisitor& visit) { visit.duration(key, value, range, ""); });
  return value;
}

bool TableReader::flag(std::string_view key, bool fallback) {
  read(key, find(key), [&](SettingVisitor& visit) { visit.flag(key, fallback, ""); });
  return fallback;
}

std::vector<std::string> TableReader::texts(std::string_view key) {
  const toml::node* node = find(key);
  if (node == nullptr) return {};
  if (node->is_string()) return {node->as_string()->get()};
  std::vector<std::string> all;
  if (node->is_array() && node->is_homogeneous<std::string>()) {
    for (const toml::node& item : *node->as_array()) all.push_back(item.as_string()->get());
  } else {
    reject(key, fmt::format(R"(`{}` must be text in quotes, or a list like ["a", "b"])", key));
  }
  return all;
}

TableReader TableReader::table(std::string_view key) {
  static const toml::table kEmpty;
  const toml::node* node = find(key);
  if (node != nullptr && node->is_table()) return {file_, *node->as_table()};
  if (node != nullptr) reject(key, fmt::format("`{0}` must be a table; write [{0}]", key));
  return {file_, kEmpty};
}

std::vector<TableReader> TableReader::tables(std::string_view key) {
  const toml::node* node = find(key);
  std::vector<TableReader> all;
  if (node != nullptr && node->is_array_of_tables()) {
    for (const toml::node& item : *node->as_array()) all.push_back({file_, *item.as_table()});
  } else if (node != nullptr) {
    reject(key, fmt::format("`{0}` must be a list of tables; write [[{0}]] above each", key));
  }
  return all;
}

std::vector<std::string> TableReader::table_keys() const {
  std::vector<std::string> keys;
  for (const auto& [key, node] : table_) {
    if (node.is_table()) keys.emplace_back(key.str());
  }
  return keys;
}

bool TableReader::is_known(std::string_view key) const {
  return std::ranges::find(known_, key) != known_.end();
}

void TableReader::finish() {
  for (const auto& [key, node] : table_) {
    if (is_known(key)) continue;
    return reject(key, fmt::format("`{}` is not a setting of this table; {}", key.str(),
                                   cure_for_unknown(key, known_)));
  }
}

Values TableReader::finish_as_settings(const Schema& schema) {
  Values values;
  for (const auto& [key, node] : table_) {
    if (is_known(key)) continue;
    const auto checked = schema.check({{std::string(key.str()), value_of(node)}});
    if (!checked) reject(key, checked.error().message);
    values.emplace(key.str(), value_of(node));
  }
  if (values.empty()) return values;
  for (SettingInfo& setting : list_settings(schema)) known_.push_back(std::move(setting.name));
  finish();
  return values;
}

void TableReader::reject(std::string_view key, std::string_view message) {
  if (!file_.outcome) return;
  const toml::node* node = table_.get(key);
  const auto line = std::max<std::size_t>(1, (node != nullptr ? *node : table_).source().begin.line);
  file_.outcome = fail("{}:{}: {}", file_.name, line, message);
}

void read_settings_tables(TableReader& root, Cluster& cluster) {
  for (const Role role : kRoles) {
    cluster.settings[role] = root.table(to_string(role)).finish_as_settings(role_schema(role));
  }
  TableReader channels = root.table("channels");
  for (const std::string& name : channels.table_keys()) {
    if (!is_plain_name(name)) {
      channels.reject(name, "a channel's name must be 1 to 64 letters, digits, dots, dashes or underscores");
    }
    cluster.channels[name] = channels.table(name).finish_as_settings(channel_schema());
  }
  cluster.channel_defaults = channels.finish_as_settings(channel_schema());
  check_channels_are_guarded(channels, cluster);
}

}  // namespace tidewave::config
