#include "fleet/layout.h"

#include <algorithm>

#include "cache/topology/cell.h"
#include "cache/topology/ranking.h"
#include "config/files.h"
#include "config/machine_tls.h"
#include "config/node_keys.h"
#include "net/tls/certificates.h"
#include "ops/setup/init.h"

namespace tidewave::fleet {
namespace {

constexpr std::size_t kFollowedShields = 2;

std::string edge_name(const FarSite& site, std::size_t nth) {
  return fmt::format("{}-{}", site.name, nth);
}

// Nobody calls it, but each node needs an address of its own. These are all on loopback.
config::NodeConfig& list_node(config::Cluster& cluster, std::string name, Role role) {
  const std::size_t nth = cluster.nodes.size();
  return cluster.nodes.emplace_back(
      config::NodeConfig{.name = std::move(name),
                         .role = role,
                         .host = fmt::format("127.{}.{}.{}", 1 + (nth >> 16), nth >> 8 & 255, nth & 255),
                         .port = 1,
                         .admin_port = 2});
}

FarSite list_site(config::Cluster& cluster, config::NodeKeys& keys, const Size& size, int number) {
  const Duration spread = 1ms * (size.most_lag_ms - size.least_lag_ms);
  FarSite site{fmt::format("far-{}", number), 1ms * size.least_lag_ms + spread * number / size.sites};
  for (std::size_t nth = 0; std::cmp_less(nth, size.edges_per_site); ++nth) {
    config::NodeConfig& edge = list_node(cluster, edge_name(site, nth), Role::kEdge);
    edge.site = site.name;
    edge.peer_port = 3;
    if (nth < cache::Cell::kRelays) edge.public_key = keys.add();
    site.edges.push_back(overload::edge_id(edge.name));
  }
  std::ranges::sort(site.edges);
  return site;
}

// All nodes that run share one machine, and so its certificate.
Result<> write_certificates(const config::Cluster& cluster) {
  const net::TlsFiles files = config::machine_tls_files(cluster);
  return net::make_authority("Tidewave " + cluster.id).and_then([&](const net::Credential& authority) {
    return net::make_certificate(authority, "machine", {cluster.nodes.front().host})
        .and_then([&](const net::Credential& machine) {
          return config::write_file(files.authority, authority.certificate)
              .and_then([&] { return config::write_file(files.certificate, machine.certificate); })
              .and_then([&] { return config::write_file(files.key, machine.key, config::Access::kOwner); });
        });
  });
}

void part_origins(Layout& layout, Duration round_trip) {
  for (config::NodeConfig& node : layout.for_origins.nodes) {
    if (node.role == Role::kOrigin)
      node.advertise = {node.host, layout.relays.emplace_back(round_trip / 2).open(0, node.peer_port)};
  }
}

}  // namespace

Result<Layout> Layout::write(const std::filesystem::path& folder, const Size& size) {
  ops::InitOptions options{.dir = folder, .shields = kRunningShields, .edges = 1};
  options.settings[Role::kOrigin]["max_channels"] = size.channels;
  options.channel_defaults["low_latency"] = size.low_latency;
  auto cluster = ops::init(options);
  if (!cluster) return fail(cluster.error());
  cluster->mutual_tls = !size.plain;
  auto keys = config::NodeKeys::read(*cluster);
  if (!keys) return fail(keys.error());

  Layout layout{.running = cluster->nodes};
  for (int site = 0; site < size.sites; ++site)
    layout.sites.push_back(list_site(*cluster, *keys, size, site));
  layout.for_caches = *cluster;
  layout.for_caches.file.replace_filename("caches.toml");
  for (int shield = kRunningShields; shield < size.shields; ++shield)
    list_node(*cluster, fmt::format("shield-{}", shield), Role::kShield).public_key = keys->add();
  layout.whole = *std::move(cluster);
  layout.for_origins = layout.whole;
  if (size.distance_ms > 0) part_origins(layout, 1ms * size.distance_ms);
  return keys->write(layout.whole)
      .and_then([&] { return write_certificates(layout.whole); })
      .and_then([&] { return config::save(layout.for_origins); })
      .and_then([&] { return config::save(layout.for_caches); })
      .map([&] { return std::move(layout); });
}

std::vector<StandIn::Part> Layout::parts() const {
  const Fleet fleet = whole.fleet();
  const cache::Ranking ranking(fleet.shields);
  const Member& loaded = fleet.shields.front();
  std::vector<StandIn::Part> parts;
  std::map<std::string, std::vector<const FarSite*>> sites_of;
  for (const FarSite& site : sites) {
    for (std::size_t nth = 0; nth < cache::Cell::kRelays; ++nth) {
      const std::string relay = edge_name(site, nth);
      const std::vector<const Member*> order = ranking.order(cache::hash_name(relay));
      for (const Member* shield : std::span(order).first(kFollowedShields)) {
        sites_of[shield->name].push_back(&site);
        if (*shield == loaded) parts.push_back({relay, Role::kEdge, {loaded}, {&site}});
      }
    }
  }
  for (const Member& shield : std::span(fleet.shields).subspan(kRunningShields))
    parts.push_back({shield.name, Role::kShield, fleet.origins, sites_of[shield.name]});
  return parts;
}

}  // namespace tidewave::fleet
