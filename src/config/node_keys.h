// secrets/node.keys: the private keys of the nodes that a folder is for. A line has a secret, a space and its
// public key.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "config/cluster.h"

namespace tidewave::config {

class NodeKeys {
 public:
  // Empty if the folder has no such file. Fails on a line that it cannot read, which writing would lose.
  static Result<NodeKeys> read(const Cluster& cluster);

  // Makes a key pair.
  PublicKey add();
  void drop(const PublicKey& key);
  // Fails, with the cure, unless this holds the node's listed key.
  Result<std::string> secret_of(const Cluster& cluster, const NodeConfig& node) const;

  Result<> write(const Cluster& cluster) const;
  // Writes only the keys of `nodes`.
  Result<> write(const std::filesystem::path& file, const NodeList& nodes) const;

 private:
  std::map<std::string, std::string> secrets_;  // By public key, in hex.
};

// As NodeKeys::secret_of, without keeping the others. Also checks that the secret belongs to the key.
Result<std::string> read_node_secret(const Cluster& cluster, const NodeConfig& node);

}  // namespace tidewave::config
