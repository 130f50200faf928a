#include "cli/cautions.h"

#include "config/folder.h"
#include "config/secrets.h"
#include "config/settings.h"
#include "config/sites.h"
#include "config/stored_settings.h"
#include "edge/auth/jws.h"
#include "edge/settings.h"
#include "node/link_rate.h"
#include "ops/status/status_format.h"

namespace tidewave::cli {

std::string unbound_sessions_caution(const config::Cluster& cluster) {
  std::vector<std::string> tables;
  const auto add_if_unbound = [&](std::string table, const config::Values& own) {
    const config::Values all = channel_values(cluster, own);
    if (config::overridden(edge::ChannelSettings(), all).require_entry && !all.contains("bind_session"))
      tables.push_back(std::move(table));
  };
  add_if_unbound("[channels]", {});
  for (const auto& [name, own] : cluster.channels) add_if_unbound(fmt::format("[channels.{}]", name), own);
  if (tables.empty()) return {};
  return fmt::format(
      "Warning: a paying viewer's URLs work for anybody until the session ends. In {}, set bind_session = "
      "\"network\", or \"none\" if that is meant.\n",
      ops::list_briefly(tables));
}

std::string shared_entry_key_caution(const config::Cluster& cluster) {
  const auto defaults = config::channel_defaults<edge::ChannelSettings>(cluster);
  // The API can make any channel a paid one.
  bool is_relied_on = (defaults.require_entry || has_channel_api(cluster)) && defaults.takes_shared_keys();
  for (const auto& [name, channel] : config::channel_settings<edge::ChannelSettings>(cluster))
    is_relied_on |= channel.require_entry && channel.takes_shared_keys();
  if (!is_relied_on) return {};
  const auto keys = read_keys(cluster, config::secret::kEntryKeys);
  if (!keys || std::ranges::all_of(*keys, edge::JwsKey::is_public_line)) return {};
  return "Warning: secrets/entry.keys has an HS256 key, with which a stolen edge can admit anybody. Have "
         "your backend sign with a key pair, and put the public key in `entry_public_keys` under "
         "[channels].\n";
}

// Only an edge's own host can tell whether its network cards state a speed.
std::string link_rate_caution(const config::Cluster& cluster) {
  const auto host = folder_host(cluster);
  if ((!host && spans_machines(cluster)) || node::card_rate()) return {};
  std::vector<std::string> edges;
  for (const config::NodeConfig* edge : cluster.with_role(config::Role::kEdge)) {
    if (edge->host == host.value_or(edge->host) && !config::is_loopback_host(edge->host) &&
        config::settings_of<edge::Settings>(cluster, *edge).link_rate.empty())
      edges.push_back(edge->name);
  }
  if (edges.empty()) return {};
  return fmt::format(
      "Warning: this machine does not tell its link's speed, so viewers will stall when they first fill it. "
      "Set `link_rate` for {}.\n",
      ops::list_briefly(edges));
}

}  // namespace tidewave::cli
