#include "edge/auth/tls_proxy.h"

#include <algorithm>

namespace tidewave::edge {

bool is_behind_tls_proxy(const Configuration& node) {
  if (node.tls_port != 0) return false;
  if (!node.settings.trusted_proxies.empty() || !node.settings.proxy_protocol_from.empty()) return true;
  const auto site = node.directory->find(node.site);
  if (site == node.directory->end()) return false;
  return overload::is_https(site->second.settings.url) ||
         std::ranges::any_of(site->second.edges, [&](const overload::EdgeListing& edge) {
           return edge.name == node.name && overload::is_https(edge.url);
         });
}

}  // namespace tidewave::edge
