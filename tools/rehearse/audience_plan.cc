// Turns a scenario into what the audience library plays.
#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "config/secrets.h"
#include "rehearse/audience_part.h"

namespace tidewave::rehearse {
namespace {

constexpr std::uint16_t kHandoverPort = 8124;
constexpr std::size_t kHandoverPorts = 64;

using audience::Surge;
using config::NodeConfig;
using config::Role;

constexpr Action kStoppingActions[] = {Action::kKill, Action::kFlap, Action::kPause, Action::kStutter,
                                       Action::kNote};
// What an edge is given to be ready again, once a fault on it has ended.
constexpr Duration kReturnTime = 3s;

std::string next_host_with_edges(const Run& run, const std::string& host) {
  const auto edges = run.cluster.with_role(Role::kEdge);
  std::vector<std::string> hosts = run.hosts();
  std::erase_if(hosts, [&](auto& name) { return std::ranges::count(edges, name, &NodeConfig::host) == 0; });
  return hosts[(std::ranges::find(hosts, host) - hosts.begin() + 1) % hosts.size()];
}

bool spans_regions(const Run& run, const std::string& host) {
  std::set<std::string> regions;
  for (const NodeConfig* edge : run.cluster.with_role(Role::kEdge)) {
    if (edge->host == host) regions.emplace(run.cluster.region_of(*edge));
  }
  return regions.size() > 1;
}

// Whether the step stops an edge that it is on, or cuts it off from every shield or from the other regions.
bool takes_down(const Run& run, const Step& step, const StepNodes& step_nodes) {
  if (step.action != Action::kDrop) {
    return std::ranges::count(kStoppingActions, step.action) > 0;
  }
  if (step.on.kind == Target::Kind::kRegion && step.with.kind == Target::Kind::kRest) return true;
  const auto is_shield = [&](std::size_t node) { return run.cluster.nodes[node].role == Role::kShield; };
  return std::ranges::count_if(step_nodes.with, is_shield) ==
         std::ssize(run.cluster.with_role(Role::kShield));
}

std::vector<Period> outages(const Run& run, const std::vector<StepNodes>& nodes_by_step, std::size_t edge) {
  std::vector<Period> periods;
  for (std::size_t index = 0; index < nodes_by_step.size(); ++index) {
    const Step& step = run.scenario.steps[index];
    if (std::ranges::count(nodes_by_step[index].on, edge) == 0 ||
        !takes_down(run, step, nodes_by_step[index]))
      continue;
    periods.push_back({step.period.from - kClockSlack, step.period.until + kReturnTime});
  }
  return periods;
}

// The steps that take down all of a site's edges, but not the whole fleet's.
std::vector<audience::SiteLoss> site_losses(const Run& run, const std::vector<StepNodes>& nodes_by_step) {
  std::map<std::string, std::size_t> sizes;
  for (const NodeConfig* edge : run.cluster.with_role(Role::kEdge)) ++sizes[edge->site];
  std::vector<audience::SiteLoss> losses;
  for (std::size_t index = 0; index < nodes_by_step.size(); ++index) {
    const Step& step = run.scenario.steps[index];
    if (!takes_down(run, step, nodes_by_step[index])) continue;
    audience::SiteLoss loss{.period = step.period};
    std::map<std::string, std::size_t> hit;
    for (const std::size_t place : nodes_by_step[index].on) {
      const NodeConfig& node = run.cluster.nodes[place];
      if (node.role == Role::kEdge && ++hit[node.site] == sizes[node.site]) loss.sites.insert(node.site);
    }
    if (!loss.sites.empty() && loss.sites.size() < sizes.size()) losses.push_back(std::move(loss));
  }
  return losses;
}

std::vector<audience::Channel> channels(const Run& run) {
  std::set<std::string> site_names;
  for (const NodeConfig* edge : run.cluster.with_role(Role::kEdge)) site_names.insert(edge->site);
  const std::vector<std::string> sites(site_names.begin(), site_names.end());
  const std::size_t carriers = std::min(sites.size(), run.scenario.side_sites);
  const Scenario& scenario = run.scenario;
  const double sides_per_site = std::max(1.0, 1.0 * scenario.side_channels * carriers / sites.size());

  const std::vector<std::string> names = scenario.channels();
  std::vector<audience::Channel> all{{.name = names.front(), .weight = 1 - scenario.side_share}};
  for (std::size_t side = 0; side + 1 < names.size(); ++side) {
    all.push_back({.name = names[side + 1], .weight = scenario.side_share / sides_per_site});
    for (std::size_t i = 0; i < carriers; ++i)
      all.back().sites.push_back(sites[(side * carriers + i) % sites.size()]);
  }
  for (audience::Channel& channel : all) {
    if (const std::string entry = run.entry_query(channel.name); !entry.empty())
      channel.master_path = fmt::format("/live/{}/master.m3u8?{}", channel.name, entry);
  }
  return all;
}

// Cuts a crowd of the whole fleet down to the share that `edges` are weighted with.
audience::Crowd share_of(audience::Crowd crowd, const Run& run, const std::vector<audience::Edge>& edges) {
  const auto within = [&](const std::string& site) {
    return crowd.sites.empty() || std::ranges::count(crowd.sites, site) > 0;
  };
  const std::vector<double> weights = edge_weights(run);
  double whole = 0;
  double own = 0;
  for (std::size_t node = 0; node < weights.size(); ++node) {
    if (within(run.cluster.nodes[node].site)) whole += weights[node];
  }
  for (const audience::Edge& edge : edges) own += within(edge.site) ? edge.weight : 0;
  for (audience::CurvePoint& point : crowd.curve)
    point.viewers = std::llround(whole > 0 ? point.viewers * own / whole : 0);
  return crowd;
}

// Those who bring the demand on some edges to a multiple of their capacity, when the curve is at its peak.
std::uint64_t viewers_to_reach(const Run& run, const NodeSet& edges, double times_capacity) {
  const std::vector<double> weights = edge_weights(run);
  const double viewers_per_weight = run.scenario.peak_viewers() / std::reduce(weights.begin(), weights.end());
  double more = 0;
  for (const std::size_t edge : edges) {
    more += times_capacity * run.capacity(run.cluster.nodes[edge]) - weights[edge] * viewers_per_weight;
  }
  return std::llround(std::max(more, 0.0));
}

audience::Crowd extra_crowd(const Run& run, const Step& step, const StepNodes& step_nodes) {
  const std::uint64_t viewers =
      step.share > 0 ? viewers_to_reach(run, step_nodes.on, step.share) : step.viewers;
  const auto [from, until] = step.period;
  const Duration arrived = std::min(from + step.amount, until);
  audience::Crowd crowd{.curve = {{from, 0}, {arrived, viewers}, {until, viewers}, {until + 1s, 0}},
                        .habits = run.scenario.habits};
  std::set<std::string> sites;
  for (const std::size_t edge : step_nodes.on) sites.insert(run.cluster.nodes[edge].site);
  crowd.sites.assign(sites.begin(), sites.end());
  return crowd;
}

int isp_of_site(const Run& run, const std::string& name) {
  const auto site = run.cluster.sites.find(name);
  for (int isp = 1; isp <= run.scenario.isps && site != run.cluster.sites.end(); ++isp) {
    if (site->second.networks == std::vector{network_of_isp(isp)}) return isp;
  }
  return 0;
}

std::vector<audience::Edge> edges(const Run& run, const std::vector<StepNodes>& nodes_by_step,
                                  const std::string& host) {
  const std::vector<double> weights = edge_weights(run);
  const std::string neighbour = next_host_with_edges(run, host);
  const double across = run.scenario.across_machines;
  std::vector<audience::Edge> all;
  for (std::size_t index = 0; index < weights.size(); ++index) {
    const NodeConfig& node = run.cluster.nodes[index];
    if (!faces_viewers(node.role)) continue;
    const bool is_router = node.role == Role::kRouter;
    const double share = (node.host == host ? 1 - across : 0) + (node.host == neighbour ? across : 0);
    all.push_back({.name = node.name,
                   .address = run.scenario.tls ? Address{node.host, node.tls_port} : node.address(),
                   .site = is_router ? std::string(audience::kRouters) : node.site,
                   .weight = weights[index] * share,
                   .probed = node.host == host && !is_router,
                   .outages = outages(run, nodes_by_step, index),
                   .isp = isp_of_site(run, node.site)});
    if (run.scenario.handover && !is_router && node.host != host)
      all.back().audience = Address{node.host, kHandoverPort};
  }
  return all;
}

}  // namespace

audience::Plan audience_plan(const Run& run, const std::vector<StepNodes>& nodes_by_step,
                             const std::string& host) {
  const Scenario& scenario = run.scenario;
  const std::vector<std::string> hosts = run.hosts();
  audience::Plan plan{.start = run.start,
                      .clock_offset = run.clock_offset,
                      .length = scenario.length,
                      .seed = scenario.seed * hosts.size() + (std::ranges::find(hosts, host) - hosts.begin()),
                      .byte_scale = scenario.byte_scale,
                      .edges = edges(run, nodes_by_step, host),
                      .site_losses = site_losses(run, nodes_by_step),
                      .channels = channels(run),
                      .urls_hold_checksums = run.software == Software::kTidewave,
                      .resumers = scenario.resumers,
                      .quitters = scenario.quitters,
                      .low_latency = scenario.low_latency,
                      .library = scenario.library,
                      .batch = scenario.batch,
                      .handover_ports = kHandoverPorts};
  if (scenario.handover && hosts.size() > 1) plan.handover_address = Address{host, kHandoverPort};
  // For TCP, TLS and the first request. Inside a machine there is no such delay.
  if (scenario.regions > 1 && spans_regions(run, host)) plan.time_to_backup = 3 * scenario.region_round_trip;
  if (scenario.tls) plan.tls_authority = config::secret_path(run.cluster, config::secret::kAuthority);

  const auto add_crowd = [&](const audience::Crowd& whole) {
    audience::Crowd crowd = share_of(whole, run, plan.edges);
    if (std::ranges::any_of(crowd.curve, &audience::CurvePoint::viewers))
      plan.crowds.push_back(std::move(crowd));
  };
  add_crowd({.curve = scenario.curve, .habits = scenario.habits});
  for (std::size_t index = 0; index < nodes_by_step.size(); ++index) {
    const Step& step = scenario.steps[index];
    const auto add_surge = [&](Surge::Kind kind) { plan.surges.push_back({kind, step.period, step.share}); };
    if (step.action == Action::kCrowd) add_crowd(extra_crowd(run, step, nodes_by_step[index]));
    if (step.action == Action::kRestartPlayers) add_surge(Surge::Kind::kRestart);
    if (step.action == Action::kCommand) plan.edges_may_stop = true;
    if (step.action == Action::kStorm) add_surge(Surge::Kind::kStorm);
    if (step.action == Action::kRewind) add_surge(Surge::Kind::kRewind);
    for (audience::Channel& channel : plan.channels) {
      if (step.drops_viewers && channel.name == step.ends_channel)
        channel.until = step.period.from - kClockSlack;
    }
  }
  return plan;
}

}  // namespace tidewave::rehearse
