// Changes cluster.toml in place. The rest of the file, with its comments, stays as it is.
#pragma once

#include <string>
#include <vector>

#include "config/cluster.h"

namespace tidewave::config {

struct ClusterChanges {
  std::vector<NodeConfig> put;  // Each replaces the node of its name, or is added.
  std::vector<std::string> remove;
  std::map<std::string, PublicKey> keys;  // New ones, for nodes that are otherwise unchanged.
  Revoked revoke;
  std::optional<TokenCheck> ingest_token;
  std::optional<PublicKey> admin_key;
  std::map<std::string, overload::SiteSettings> new_sites;
};

// Returns the new cluster. The file is untouched if the result is invalid, or if it has changed since
// `cluster` was loaded.
Result<Cluster> edit(const Cluster& cluster, const ClusterChanges& changes);
// Whether that would succeed.
Result<> check_edit(const Cluster& cluster, const ClusterChanges& changes);

}  // namespace tidewave::config
