#include "ops/status/plan.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <set>

#include "base/text.h"
#include "overload/signals.h"

namespace tidewave::ops {
namespace {

struct EdgeSize {
  double places = overload::kUnlimited;
  std::string limit;
  bool is_proven = false;
};

EdgeSize size_of_edge(const Figures& figures, double max_viewers, double bitrate) {
  EdgeSize size;
  const auto limit_to = [&](double places, std::string_view limit, bool is_proven) {
    if (std::floor(places) < size.places) size = {std::floor(places), std::string(limit), is_proven};
  };
  const bool reckons_link = bitrate > 0 && figures.contains("link_bandwidth");
  for (const auto& [name, value] : figures) {
    std::string_view limit = name;
    if (take_prefix(limit, "limited_by:") && !(reckons_link && limit == "link"))
      limit_to(figure(figures, "places"), limit, true);
  }
  if (max_viewers > 0) limit_to(std::max(1.0, overload::kAdmissionShare * max_viewers), "viewers", false);
  if (reckons_link) limit_to(figures.at("link_bandwidth") / bitrate, "link", size.is_proven);
  return size;
}

// Gives its sites, and names it in the plan.
Result<std::set<std::string>> find_lost(const config::Cluster& cluster, const overload::Directory& directory,
                                        const std::string& name, Plan& plan) {
  std::set<std::string> sites;
  if (name.empty()) return sites;
  if (directory.contains(name)) {
    plan.lost = "site " + name;
    return std::set{name};
  }
  for (const auto& [site, listing] : directory) {
    if (listing.settings.region == name) sites.insert(site);
  }
  if (sites.empty() && std::ranges::count(cluster.nodes, name, &config::NodeConfig::region) == 0)
    return fail(R"(there is no site or region "{}")", name);
  plan.lost = "region " + name;
  return sites;
}

void check_tiers(const config::Cluster& cluster, const std::map<std::string_view, const NodeState*>& usable,
                 Plan& plan) {
  using enum config::Role;
  for (const auto& [role, needed] : {std::pair{kOrigin, 2}, {kShield, 1}, {kRouter, 1}}) {
    const config::NodeList tier = cluster.with_role(role);
    const auto left = std::ranges::count_if(tier, [&](const config::NodeConfig* node) {
      return usable.contains(node->name) && plan.lost != "region " + node->region;
    });
    if (tier.empty() || left >= needed) continue;
    const std::string what = fmt::format("{}s", to_string(role));
    plan.shortages.push_back(
        {what, fmt::format("{} of {} {} would be left, and it takes {}", left, tier.size(), what, needed)});
  }
}

std::string limits_text(const Plan& plan) {
  std::vector<std::string> limits;
  limits.reserve(plan.limits.size());
  for (const auto& [limit, edges] : plan.limits) {
    limits.push_back(fmt::format("{} on {:.0f} {}", limit == "viewers" ? "`max_viewers`" : "the " + limit,
                                 edges, edges == 1 ? "edge" : "edges"));
  }
  return limits.empty() ? "" : fmt::format(" The limit is {}.", fmt::join(limits, ", and "));
}

// The places that are left at exclusive sites, for which those have no viewers of their own. The audience is
// taken to be spread as the places are, and a lost exclusive site's viewers may use those in its `overflow`.
double idle_exclusive_places(const overload::Directory& directory,
                             const std::map<std::string, SiteLoad>& sites, const std::set<std::string>& lost,
                             double viewers) {
  double all = 0;
  for (const auto& [name, site] : sites) all += site.room;
  const double taken = std::min(1.0, overload::ratio(viewers, all));
  std::map<std::string, double> idle;
  for (const auto& [name, site] : sites) {
    if (directory.at(name).settings.exclusive && !lost.contains(name)) idle[name] = site.room * (1 - taken);
  }
  for (const auto& [name, site] : sites) {
    const overload::SiteSettings& settings = directory.at(name).settings;
    if (!lost.contains(name) || !settings.exclusive || !settings.overflow) continue;
    double guests = site.room * taken;
    for (const std::string& host : *settings.overflow) {
      const double moved = std::min(guests, idle[host]);
      guests -= moved;
      idle[host] -= moved;
    }
  }
  double sum = 0;
  for (const auto& [name, places] : idle) sum += places;
  return std::floor(sum + 0.5);
}

// The audience is taken to be spread as the places are.
void check_failover(const overload::Directory& directory, std::map<std::string, SiteLoad> sites,
                    const std::set<std::string>& lost, Plan& plan) {
  double all = 0;
  for (const auto& [name, site] : sites) all += site.room;
  for (auto& [name, site] : sites) {
    site.viewers = site.room * std::min(1.0, overload::ratio(plan.viewers, all));
    site.room = site.room * overload::kFullShare / overload::kAdmissionShare - site.viewers;
  }
  const LossRoom loss = room_to_lose(directory, sites, lost);
  if (!loss.is_known || loss.room >= loss.viewers) return;
  plan.shortages.push_back({"failover", fmt::format("If it is lost during the match, about {:.0f} playing "
                                                    "viewers must move, and their backups could take {:.0f}",
                                                    loss.viewers, loss.room)});
}

}  // namespace

Result<Plan> make_plan(const config::Cluster& cluster, const FleetStatus& status,
                       const PlanQuestion& question) {
  Plan plan{.viewers = question.viewers};
  const overload::Directory directory = cluster.directory();
  const auto lost = find_lost(cluster, directory, question.lose, plan);
  if (!lost) return fail(lost.error());

  const bool is_running = std::ranges::any_of(
      status.nodes, [](const NodeState& node) { return node.role == "edge" && node.state != "down"; });
  std::map<std::string_view, const NodeState*> usable;
  for (const NodeState& node : status.nodes) {
    if (!is_running || node.state == "ready") usable[node.name] = &node;
  }
  std::map<std::string, SiteLoad> sites;  // With their places as their room.
  std::size_t left_out = 0;
  std::size_t unproven = 0;
  for (const Member& edge : cluster.fleet().edges) {
    SiteLoad& site = sites[edge.site];
    const auto node = usable.find(edge.name);
    left_out += node == usable.end() && !lost->contains(edge.site) ? 1 : 0;
    if (node == usable.end()) continue;
    const Figures& figures = node->second->figures;
    const double max_viewers = figures.contains("capacity") ? figures.at("capacity") : edge.max_viewers;
    const EdgeSize size = size_of_edge(figures, max_viewers, question.bitrate);
    const bool is_known = size.places != overload::kUnlimited;
    const double places = is_known ? size.places : figure(figures, "viewers");
    site.room += places;
    site.is_known &= is_known;
    if (lost->contains(edge.site)) continue;
    plan.places += places;
    if (is_known) ++plan.limits[size.limit];
    plan.edges_of_unknown_size += is_known ? 0 : 1;
    unproven += is_known && !size.is_proven ? 1 : 0;
  }

  if (const double idle = idle_exclusive_places(directory, sites, *lost, plan.viewers); idle > 0) {
    plan.places -= idle;
    plan.notes.push_back(
        fmt::format("Places at exclusive sites that are left out, as their own viewers would not "
                    "need them if the audience is spread as the places are: {:.0f}",
                    idle));
  }
  if (plan.viewers > plan.places && plan.edges_of_unknown_size == 0)
    plan.shortages.push_back(
        {"places", fmt::format("{:.0f} viewers would be refused", plan.viewers - plan.places)});
  if (!lost->empty()) check_failover(directory, sites, *lost, plan);
  check_tiers(cluster, usable, plan);

  if (!is_running) plan.notes.emplace_back("No edge answers, so this goes by cluster.toml alone");
  if (left_out > 0)
    plan.notes.push_back(fmt::format("Edges that are left out, as they are not ready: {}", left_out));
  if (unproven > 0) {
    plan.notes.push_back(
        fmt::format("Edges that are taken at their settings' word, which no load has tested: {}{}", unproven,
                    question.bitrate > 0 ? "" : ". With --bitrate their links count too"));
  }
  if (plan.edges_of_unknown_size > 0) {
    plan.notes.push_back(
        fmt::format("Edges whose places are unknown: {}. Set their `max_viewers`, or set their `link_rate` "
                    "and give --bitrate",
                    plan.edges_of_unknown_size));
  }
  for (const auto& [name, channel] : status.channels) {
    if (!channel.contains("reserve_percent")) continue;
    plan.notes.push_back(
        fmt::format("{:.0f}% of the places are reserved for {}", channel.at("reserve_percent"), name));
  }
  return plan;
}

std::string plan_text(const Plan& plan) {
  std::string text = fmt::format("{} has {}{:.0f} places for {:.0f} viewers.{}\n",
                                 plan.lost.empty() ? "The fleet" : "Without " + plan.lost + ", the fleet",
                                 plan.edges_of_unknown_size > 0 ? "at least " : "", plan.places, plan.viewers,
                                 limits_text(plan));
  for (const Plan::Shortage& shortage : plan.shortages)
    text += fmt::format("RUNS OUT ({}): {}.\n", shortage.what, shortage.text);
  if (plan.shortages.empty())
    text += plan.is_undecided() ? "It is unknown whether that is enough.\n" : "Nothing would run out.\n";
  for (const std::string& note : plan.notes) text += note + ".\n";
  return text;
}

std::string plan_json(const Plan& plan) {
  auto shortages = nlohmann::json::array();
  for (const Plan::Shortage& shortage : plan.shortages)
    shortages.push_back({{"what", shortage.what}, {"text", shortage.text}});
  const nlohmann::json json{{"viewers", plan.viewers},
                            {"lost", plan.lost},
                            {"places", plan.places},
                            {"limits", plan.limits},
                            {"edges_of_unknown_size", plan.edges_of_unknown_size},
                            {"runs_out", shortages},
                            {"notes", plan.notes}};
  return json.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
}

}  // namespace tidewave::ops
