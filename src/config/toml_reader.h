// Reads a TOML file so that each mistake names the file, the line, the key and the cure.
//
// Reading goes on after a mistake, with empty values, and the file keeps the first one. So a caller reads
// straight through and asks for the outcome once.
#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "config/schema.h"

namespace tidewave::config {

struct TomlFile {
  std::string name;
  std::string text;
  toml::table root;
  Result<> outcome;

  static Result<TomlFile> read(const std::filesystem::path& path);
  static Result<TomlFile> parse(std::string name, std::string text);
};

class TableReader {
 public:
  explicit TableReader(TomlFile& file) : file_(file), table_(file.root) {}

  bool has(std::string_view key) const { return table_.contains(key); }

  // A key without a fallback is required.
  std::string text(std::string_view key, std::optional<std::string> fallback = std::nullopt);
  std::int64_t number(std::string_view key, Range<std::int64_t> range,
                      std::optional<std::int64_t> fallback = std::nullopt);
  double real(std::string_view key, Range<double> range, std::optional<double> fallback = std::nullopt);
  Duration duration(std::string_view key, Range<Duration> range,
                    std::optional<Duration> fallback = std::nullopt);
  bool flag(std::string_view key, bool fallback);
  // One text or a list of them. None if the key is absent.
  std::vector<std::string> texts(std::string_view key);

  // For any other shape. Notes that `key` is known, and rejects it if it is required and absent.
  const toml::node* find(std::string_view key, bool required = false);

  // Empty if absent.
  TableReader table(std::string_view key);
  std::vector<TableReader> tables(std::string_view key);
  // The keys whose values are tables.
  std::vector<std::string> table_keys() const;

  // Call one of these last. The first rejects any key not yet asked for; the second reads them as settings.
  void finish();
  Values finish_as_settings(const Schema& schema);

  // Records a mistake at the line of `key`, or of the table if there is no such key.
  void reject(std::string_view key, std::string_view message);

 private:
  TableReader(TomlFile& file, const toml::table& table) : file_(file), table_(table) {}

  // Calls `describe` with just this key's value.
  void read(std::string_view key, const toml::node* node, const Describe& describe);
  bool is_known(std::string_view key) const;

  TomlFile& file_;
  const toml::table& table_;
  std::vector<std::string> known_;
};

// Whether an earlier release had a setting of this name, and this one has not.
bool is_removed_setting(std::string_view key);

// What to do about a key that is none of `known`.
std::string cure_for_unknown(std::string_view key, const std::vector<std::string>& known);

// The tables [origin], [shield], [edge] and [channels], which cluster.toml and a hosts file share.
void read_settings_tables(TableReader& root, Cluster& cluster);

}  // namespace tidewave::config
