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

bool closes_unnamed_channels(const Cluster& cluster) {
  return !cluster.channel_defaults.contains("require_entry") && has_paid_channel(cluster);
}

Result<> check_is_named(const Cluster& cluster, const std::string& channel) {
  if (cluster.channels.contains(channel) || !closes_unnamed_channels(cluster)) return {};
  return fail(
      "edges would close the channel {0}, as it has no table beside a paid one, whose name may be misspelt; "
      "add "
      "[channels.{0}], or set `require_entry` under [channels] for all that have no table",
      channel);
}

Result<> check_tokens_are_encrypted(const Cluster& cluster) {
  std::shared_ptr<const overload::Directory> directory;
  for (const NodeConfig& node : cluster.nodes) {
    if (!faces_viewers(node.role) || node.joined_cell || node.tls_port != 0 || is_loopback_host(node.host))
      continue;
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
