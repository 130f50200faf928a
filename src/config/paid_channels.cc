#include "config/paid_channels.h"

#include <algorithm>

#include "config/settings.h"
#include "config/sites.h"
#include "edge/auth/tls_proxy.h"

namespace tidewave::config {

bool has_paid_channel(const Cluster& cluster) {
  const auto defaults = channel_defaults<edge::ChannelSettings>(cluster);
  return defaults.require_entry || std::ranges::any_of(cluster.channels, [&](const auto& channel) {
           return overridden(defaults, channel.second).require_entry;
         });
}

Result<> check_tokens_are_encrypted(const Cluster& cluster) {
  std::shared_ptr<const overload::Directory> directory;
  for (const NodeConfig& node : cluster.nodes) {
    if (!faces_viewers(node.role) || node.tls_port != 0 || is_loopback_host(node.host)) continue;
    if (!directory) directory = std::make_shared<const overload::Directory>(cluster.directory());
    if (edge::is_behind_tls_proxy({.name = node.name,
                                   .site = node.site,
                                   .settings = settings_of<edge::Settings>(cluster, node),
                                   .directory = directory}))
      continue;
    return fail(
        "with `require_entry`, access tokens would reach {} unencrypted; give every edge and router a "
        "`tls_port`, or list the proxy that ends its TLS in `trusted_proxies` or `proxy_protocol_from`",
        node.name);
  }
  return {};
}

}  // namespace tidewave::config
