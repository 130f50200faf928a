#include "ops/status/loss_room.h"

#include <algorithm>
#include <cmath>
#include <set>

namespace tidewave::ops {
namespace {

using SiteLoads = std::map<std::string, SiteLoad>;

bool may_host(const overload::SiteListing& home, const std::string& name, const overload::SiteListing& host) {
  const auto& overflow = home.settings.overflow;
  // An ISP's cache takes over only from another that names it.
  if (host.settings.exclusive && !(overflow && home.settings.exclusive)) return false;
  return (!overflow || std::ranges::count(*overflow, name) > 0) &&
         (!host.settings.url.empty() ||
          std::ranges::any_of(host.edges, &overload::EdgeListing::has_own_name));
}

LossRoom busiest_of(const std::map<std::string, std::set<std::string>>& groups,
                    const overload::Directory& directory, const SiteLoads& loads) {
  const auto viewers_of = [&](const auto& group) {
    double viewers = 0;
    for (const std::string& site : group.second) viewers += loads.at(site).viewers;
    return viewers;
  };
  const auto& busiest = *std::ranges::max_element(groups, {}, viewers_of);
  LossRoom loss = room_to_lose(directory, loads, busiest.second);
  loss.lost = busiest.first;
  return loss;
}

}  // namespace

LossRoom room_to_lose(const overload::Directory& directory, const SiteLoads& sites,
                      const std::set<std::string>& lost) {
  LossRoom loss;
  for (const auto& host : sites) {
    const auto goes_there = [&](const std::string& home) {
      return may_host(directory.at(home), host.first, directory.at(host.first));
    };
    if (lost.contains(host.first)) {
      loss.viewers += host.second.viewers;
    } else if (std::ranges::any_of(lost, goes_there)) {
      loss.room += host.second.room;
      loss.is_known &= host.second.is_known;
    }
  }
  return loss;
}

std::vector<LossRoom> room_for_losses(const config::Cluster& cluster, const SiteLoads& sites) {
  const overload::Directory directory = cluster.directory();
  std::map<std::string, std::set<std::string>> by_site;
  std::map<std::string, std::set<std::string>> by_region;
  for (const auto& [name, load] : sites) {
    by_site["site " + name].insert(name);
    if (const std::string& region = directory.at(name).settings.region; !region.empty())
      by_region["region " + region].insert(name);
  }
  std::vector<LossRoom> losses;
  for (const auto* groups : {&by_site, &by_region}) {
    if (groups->size() > 1) losses.push_back(busiest_of(*groups, directory, sites));
  }
  return losses;
}

std::string losses_text(const std::vector<LossRoom>& losses) {
  std::string text;
  for (const auto& [lost, viewers, room, is_known] : losses) {
    if (!is_known && room <= viewers) {
      text += fmt::format(
          "It is unknown whether there is room to lose the busiest {}: it has {:.0f} viewers, and its "
          "backups have too few to tell what they could take.\n",
          lost, viewers);
      continue;
    }
    text += fmt::format(
        "There is {}room to lose the busiest {}: it has {:.0f} viewers, and its backups could take "
        "{}{:.0f}.\n",
        room < viewers ? "NO " : "", lost, viewers, is_known ? "" : "at least ", room);
  }
  return text;
}

// If all sites are equally full, the backups have room while the viewers of both fit into their capacity.
std::string planned_losses_text(const config::Cluster& cluster) {
  SiteLoads sites;
  bool is_known = true;
  for (const Member& edge : cluster.fleet().edges) {
    SiteLoad& site = sites[edge.site];
    site.viewers = site.room += edge.max_viewers;
    is_known &= edge.max_viewers != 0;
  }
  if (!is_known && sites.size() > 1)
    return "Not every edge has a `max_viewers`, so only `tidewave status` can tell whether there is room to "
           "lose a site.\n";
  std::string text;
  for (const auto& [lost, viewers, room, room_is_known] : room_for_losses(cluster, sites)) {
    text += room == 0 ? fmt::format(
                            "There is NO room to lose the largest {}: no other site has a public name and is "
                            "in its `overflow`.\n",
                            lost)
                      : fmt::format(
                            "There is room to lose the largest {} while sites are at up to {:.0f}% of their "
                            "`max_viewers`.\n",
                            lost, std::floor(100 * room / (viewers + room)));
  }
  return text;
}

}  // namespace tidewave::ops
