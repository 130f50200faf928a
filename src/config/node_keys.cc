#include "config/node_keys.h"

#include "base/text.h"
#include "config/files.h"
#include "config/secrets.h"

namespace tidewave::config {
namespace {

// `take` gets each line's public key and secret, and may refuse them.
template <class Take>
Result<> for_each_key(const Cluster& cluster, const Take& take) {
  const auto path = secret_path(cluster, secret::kNodeKeys);
  if (presence_of(path) == Presence::kMissing) return {};
  return read_file(path).and_then([&](std::string_view rest) -> Result<> {
    for (int number = 1; !rest.empty(); ++number) {
      std::string_view line = trim(take_until(rest, '\n'));
      if (line.empty() || line.starts_with('#')) continue;
      const std::string_view secret = take_until(line, ' ');
      if (take(trim(line), secret)) continue;
      return fail("{}:{}: must hold a private key, a space and its public key, in UTF-8", path.string(),
                  number);
    }
    return {};
  });
}

Result<std::string> lacks_key(const Cluster& cluster, const NodeConfig& node) {
  if (!node.public_key) {
    return fail("{}: {} has no `public_key`; `tidewave export` in the operator's folder makes one",
                cluster.file.string(), node.name);
  }
  return fail("{} lacks the private key of {}; copy it with cluster.toml from the folder written for {}",
              secret_path(cluster, secret::kNodeKeys).string(), node.name, node.host);
}

}  // namespace

Result<NodeKeys> NodeKeys::read(const Cluster& cluster) {
  NodeKeys keys;
  const auto keep = [&](std::string_view key, std::string_view secret) {
    keys.secrets_.emplace(key, secret);
    return PublicKey::from_hex(key).has_value();
  };
  return for_each_key(cluster, keep).map([&] { return std::move(keys); });
}

PublicKey NodeKeys::add() {
  const std::string secret = make_secret();
  const PublicKey key = PublicKey::of(secret);
  secrets_.emplace(key.hex(), secret);
  return key;
}

void NodeKeys::drop(const PublicKey& key) {
  secrets_.erase(key.hex());
}

Result<std::string> NodeKeys::secret_of(const Cluster& cluster, const NodeConfig& node) const {
  const auto found = node.public_key ? secrets_.find(node.public_key->hex()) : secrets_.end();
  return found != secrets_.end() ? found->second : lacks_key(cluster, node);
}

Result<> NodeKeys::write(const Cluster& cluster) const {
  std::string text;
  for (const auto& [key, secret] : secrets_) text += fmt::format("{} {}\n", secret, key);
  return write_file(secret_path(cluster, secret::kNodeKeys), text, Access::kOwner);
}

Result<> NodeKeys::write(const std::filesystem::path& file, const NodeList& nodes) const {
  std::string text;
  for (const NodeConfig* node : nodes) {
    const auto found = node->public_key ? secrets_.find(node->public_key->hex()) : secrets_.end();
    if (found != secrets_.end()) text += fmt::format("{} {}\n", found->second, found->first);
  }
  return write_file(file, text, Access::kOwner);
}

Result<std::string> read_node_secret(const Cluster& cluster, const NodeConfig& node) {
  const std::string wanted = node.public_key ? node.public_key->hex() : "";
  std::string found;
  const auto match = [&](std::string_view key, std::string_view secret) {
    if (key == wanted) found = secret;
    return true;
  };
  return for_each_key(cluster, match).and_then([&] {
    return PublicKey::of(found) == node.public_key ? found : lacks_key(cluster, node);
  });
}

}  // namespace tidewave::config
