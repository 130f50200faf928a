#include "config/edit.h"

#include <fmt/format.h>

#include "base/text.h"
#include "config/files.h"
#include "config/sites.h"
#include "config/toml_reader.h"

namespace tidewave::config {
namespace {

std::vector<std::string> split_lines(std::string_view text) {
  std::vector<std::string> lines;
  while (!text.empty()) lines.push_back(std::string(take_until(text, '\n')) + '\n');
  return lines;
}

// Empties the lines of a table, from its heading to its last value. Returns the first of them.
std::string& blank_out(std::vector<std::string>& lines, const toml::table& table) {
  const std::size_t first = table.source().begin.line - 1;
  std::size_t end = first + 1;
  for (const auto& [key, value] : table) end = std::max<std::size_t>(end, value.source().end.line);
  for (std::size_t line = first; line < end; ++line) lines.at(line).clear();
  if (first > 0 && trim(lines[first - 1].substr(0, lines[first - 1].find('\n'))).empty())
    lines[first - 1].clear();
  return lines[first];
}

void set_key(std::vector<std::string>& lines, const toml::table& node, const PublicKey& key) {
  const std::string line = fmt::format("public_key = \"{}\"\n", key.hex());
  if (const toml::node* old = node.get("public_key"))
    lines.at(old->source().begin.line - 1) = line;
  else
    lines.at(node.get("name")->source().end.line - 1) += line;
}

std::string edited_text(const TomlFile& file, const ClusterChanges& changes) {
  std::map<std::string, const toml::table*> tables;
  for (const toml::node& node : *file.root["node"].as_array()) {
    tables[node.at_path("name").value_or(std::string())] = node.as_table();
  }
  std::vector<std::string> lines = split_lines(file.text);
  for (const std::string& name : changes.remove) blank_out(lines, *tables.at(name));
  for (const NodeConfig& node : changes.put) {
    (tables.contains(node.name) ? blank_out(lines, *tables[node.name]) : lines.emplace_back()) =
        to_toml(node);
  }
  lines.push_back(sites_to_toml({.sites = changes.new_sites}));
  for (const auto& [name, key] : changes.keys) set_key(lines, *tables.at(name), key);
  if (changes.admin_key) {
    lines.at(file.root.get("admin_public_key")->source().begin.line - 1) =
        fmt::format("admin_public_key = \"{}\"\n", changes.admin_key->hex());
  }
  const toml::table& tokens_table = *file.root["token_checksums"].as_table();
  if (changes.ingest_token)
    blank_out(lines, tokens_table) = token_table({.ingest_token = *changes.ingest_token});
  if (!changes.revoke.empty())
    lines.at(tokens_table.source().begin.line - 1).insert(0, to_toml(changes.revoke).substr(1) + "\n");
  return fmt::format("{}", fmt::join(lines, ""));
}

struct Draft {
  std::string text;
  Cluster cluster;
};

Result<Draft> draft(const Cluster& cluster, const ClusterChanges& changes) {
  const auto file = TomlFile::read(cluster.file);
  if (!file) return fail(file.error());
  if (revision_of(file->text) != cluster.revision)
    return fail("{} has changed meanwhile; run the command again", file->name);

  std::string text = edited_text(*file, changes);
  auto edited = parse(cluster.file, text);
  if (!edited) return fail("nothing was changed, as the result would be invalid: {}", edited.error().message);
  return Draft{std::move(text), std::move(*edited)};
}

}  // namespace

Result<> check_edit(const Cluster& cluster, const ClusterChanges& changes) {
  return draft(cluster, changes).map([](const Draft&) {});
}

Result<Cluster> edit(const Cluster& cluster, const ClusterChanges& changes) {
  return draft(cluster, changes).and_then([&](Draft edited) -> Result<Cluster> {
    if (edited.cluster.revision == cluster.revision) return std::move(edited.cluster);
    return write_file(edited.cluster.file, edited.text).map([&] { return std::move(edited.cluster); });
  });
}

}  // namespace tidewave::config
