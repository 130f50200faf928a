#include "config/network_files.h"

#include <algorithm>
#include <filesystem>
#include <memory>
#include <utility>

#include "config/editions.h"
#include "config/files.h"
#include "config/network_list.h"
#include "overload/routing/site_networks.h"

namespace tidewave::config {
namespace {

// A file that no edition has brought is read where it is.
Result<NetworkLists> read_network_lists(const Cluster& cluster) {
  constexpr std::size_t kLargestListMib = 512;
  Result<NetworkLists> sent;
  const std::filesystem::path packed = cluster.resolve(kPackedNetworksFile);
  if (std::error_code error; std::filesystem::exists(packed, error)) {
    const auto bytes = read_file(packed);
    if (!bytes) return fail(bytes.error());
    if (!bytes->empty()) sent = unpack_network_lists(*bytes);
    if (!sent) return fail("{}: {}; run `tidewave apply`", packed.string(), sent.error().message);
  }
  NetworkLists lists;
  for (const auto& [name, site] : cluster.sites) {
    if (site.networks_file.empty() || lists.contains(site.networks_file)) continue;
    if (lists.insert(sent->extract(site.networks_file)).inserted) continue;
    const std::filesystem::path file = cluster.resolve(site.networks_file);
    const auto text = read_file(file, kLargestListMib);
    if (!text) return fail(text.error());
    auto networks = parse_network_list(*text);
    if (!networks) return fail("{}:{}", file.string(), networks.error().message);
    lists[site.networks_file] = *std::move(networks);
  }
  return lists;
}

bool names_network_files(const Cluster& cluster) {
  return std::ranges::any_of(cluster.sites,
                             [](const auto& site) { return !site.second.networks_file.empty(); });
}

}  // namespace

Result<std::string> packed_networks(const Cluster& cluster) {
  if (!names_network_files(cluster)) return "";
  if (!cluster.packed_networks.empty()) return std::string(cluster.packed_networks.view());
  auto packed = read_network_lists(cluster).map(pack_network_lists);
  if (!packed || packed->size() <= kLargestPackedNetworks) return packed;
  return fail(
      "{}: the sites' networks files take {} KiB when packed, and the limit is {}; aggregate the routes",
      cluster.file.string(), packed->size() >> 10, kLargestPackedNetworks >> 10);
}

Result<Cluster> with_networks(Cluster cluster, Role role) {
  if (!names_network_files(cluster)) return cluster;
  // On one machine a shield makes the editions.
  if (role == Role::kShield && is_operators_folder(cluster)) {
    auto packed = packed_networks(cluster);
    if (!packed) return fail(packed.error());
    cluster.packed_networks = Bytes(*std::move(packed));
  }
  if (!faces_viewers(role)) return cluster;
  const auto lists = read_network_lists(cluster);
  if (!lists) return fail(lists.error());
  overload::SiteNetworks::BySite by_site;
  for (const auto& [name, site] : cluster.sites) {
    if (!site.networks_file.empty()) by_site[name] = lists->at(site.networks_file);
  }
  cluster.networks = std::make_shared<const overload::SiteNetworks>(cluster.directory(), std::move(by_site));
  return cluster;
}

}  // namespace tidewave::config
