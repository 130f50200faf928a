// The tokens that only the operator's folder holds. Nodes know them by what cluster.toml says of them.
//
// ingest.token has the one that packagers are given. During a rotation ingest.tokens lists all that count.
// It is void once ingest.token has been replaced by hand.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "config/cluster.h"

namespace tidewave::config {

// The one of those two files that says which tokens count.
std::string_view ingest_token_list(const Cluster& cluster);
// The one in use is first.
Result<std::vector<std::string>> read_ingest_tokens(const Cluster& cluster);

// That those which this folder has, and this user may read, are the ones in cluster.toml.
Result<> check_admin_token(const Cluster& cluster);
Result<> check_ingest_tokens(const Cluster& cluster);
inline Result<> check_operator_tokens(const Cluster& cluster) {
  return check_admin_token(cluster).and_then([&] { return check_ingest_tokens(cluster); });
}

}  // namespace tidewave::config
