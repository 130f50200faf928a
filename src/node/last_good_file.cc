#include "node/last_good_file.h"

#include <tuple>

#include "config/editions.h"
#include "config/files.h"

namespace tidewave::node {
namespace {

std::filesystem::path last_good_path(const std::filesystem::path& file, std::string_view node) {
  return file.parent_path() / "last-good" / (std::string(node) + ".toml");
}

}  // namespace

void keep_last_good_file(const std::filesystem::path& file, std::string_view node, std::string_view text) {
  const std::filesystem::path path = last_good_path(file, node);
  if (!config::is_operators_folder({.file = file}) && config::read_file(path).value_or("") != text)
    std::ignore = config::write_file(path, text);
}

std::optional<config::Cluster> last_good_file(const std::filesystem::path& file, std::string_view node) {
  const auto sent = config::read_file(file);
  const auto good = config::read_file(last_good_path(file, node));
  if (!sent || !good || *sent == *good ||
      config::revision_of(*sent) != config::last_edition({.file = file}).revision)
    return std::nullopt;
  if (const auto next = config::parse(file, *sent); next && !next->find(node)) return std::nullopt;
  auto cluster = config::parse(file, *good);
  return cluster ? std::optional(*std::move(cluster)) : std::nullopt;
}

}  // namespace tidewave::node
