#include "rehearse/step_nodes.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "cache/topology/cell.h"
#include "cache/topology/ranking.h"

namespace tidewave::rehearse {
namespace {

using config::NodeConfig;
using config::Role;
using Kind = Target::Kind;

constexpr double kLeastWeight = 0.1;
// The renditions of the standard ladder that most viewers watch.
constexpr std::uint32_t kMostWatched[] = {3, 4};

template <class Predicate>
NodeSet nodes_where(const Run& run, Predicate predicate) {
  NodeSet found;
  for (std::size_t index = 0; index < run.cluster.nodes.size(); ++index) {
    if (predicate(run.cluster.nodes[index])) found.push_back(index);
  }
  return found;
}

NodeSet nodes_of(const Run& run, Role role) {
  return nodes_where(run, [&](const NodeConfig& node) { return node.role == role; });
}

// Takes from every site in turn, so that each loses the same share.
NodeSet edges_busiest_first(const Run& run) {
  const std::vector<double> weights = edge_weights(run);
  NodeSet edges = nodes_of(run, Role::kEdge);
  std::ranges::stable_sort(edges, std::greater{}, [&](std::size_t edge) { return weights[edge]; });

  std::map<std::string, double> sizes;
  std::map<std::string, double> taken;
  std::vector<double> turn(weights.size());
  for (const std::size_t edge : edges) ++sizes[run.cluster.nodes[edge].site];
  for (const std::size_t edge : edges) {
    const std::string& site = run.cluster.nodes[edge].site;
    turn[edge] = taken[site]++ / sizes[site];
  }
  std::ranges::stable_sort(edges, {}, [&](std::size_t edge) { return turn[edge]; });
  return edges;
}

// Successive steps get different shields.
NodeSet busiest(const Run& run, const Target& target, std::size_t step) {
  NodeSet nodes = target.role == Role::kEdge ? edges_busiest_first(run) : nodes_of(run, target.role);
  if (nodes.empty()) return nodes;
  if (target.role == Role::kShield)
    std::rotate(nodes.begin(), nodes.begin() + step % nodes.size(), nodes.end());
  nodes.resize(std::max<std::size_t>(1, std::llround(target.share * nodes.size())));
  return nodes;
}

// Of the first edge's cell.
NodeSet first_relay(const Run& run) {
  const Fleet fleet = run.cluster.fleet();
  const std::vector<Member> candidates = cache::Cell::of(fleet, fleet.edges.front().name).candidates;
  const std::string& name = (candidates.empty() ? fleet.edges : candidates).front().name;
  return nodes_where(run, [&](const NodeConfig& node) { return node.name == name; });
}

NodeSet site(const Run& run, std::string name) {
  const NodeSet edges = nodes_of(run, Role::kEdge);
  if (name.empty() && !edges.empty()) name = run.cluster.nodes[edges.back()].site;
  return nodes_where(run,
                     [&](const NodeConfig& node) { return node.role == Role::kEdge && node.site == name; });
}

// The site or region, as `group_of` names an edge's, at which most viewers arrive.
template <class GroupOf>
std::string busiest_group(const Run& run, GroupOf group_of) {
  const std::vector<double> weights = edge_weights(run);
  std::map<std::string, double> sums;
  for (const std::size_t edge : nodes_of(run, Role::kEdge))
    sums[std::string(std::invoke(group_of, run.cluster.nodes[edge]))] += weights[edge];
  return std::ranges::max_element(sums, {}, [](const auto& sum) { return sum.second; })->first;
}

NodeSet region(const Run& run, std::string name) {
  const auto region_of = [&](const NodeConfig& node) { return run.cluster.region_of(node); };
  if (name.empty()) name = busiest_group(run, region_of);
  return nodes_where(run, [&](const NodeConfig& node) { return !name.empty() && region_of(node) == name; });
}

NodeSet find(const Run& run, const Target& target, const std::vector<StepNodes>& earlier) {
  switch (target.kind) {
    case Kind::kNamed:
      return nodes_where(run, [&](const NodeConfig& node) { return node.name == target.name; });
    case Kind::kBusiest:
      return busiest(run, target, earlier.size());
    case Kind::kLeader:
    case Kind::kFollower:
      return nodes_of(run, Role::kOrigin);
    case Kind::kSite:
      return site(run, target.name);
    case Kind::kBusiestSite:
      return site(run, busiest_group(run, &NodeConfig::site));
    case Kind::kRegion:
      return region(run, target.name);
    case Kind::kRelay:
      return first_relay(run);
    case Kind::kSame:
      return earlier.empty() ? NodeSet{} : earlier.back().on;
    case Kind::kRest:
    case Kind::kNone:
      break;
  }
  return {};
}

Result<> check(const Run& run, const Step& step, const StepNodes& step_nodes) {
  if (step.on.kind != Kind::kNone && step_nodes.on.empty())
    return fail("the cluster has no such node, site or region");
  if (step.is_on_links() && step_nodes.with.empty())
    return fail("the cluster has no node or site like its `with`");
  if ((step.is_local() || step.on.kind == Kind::kFollower) && run.hosts().size() > 1) {
    return fail(
        R"(it needs all nodes on one machine; cause it by other means, and mark it with do = "note")");
  }
  const auto only = [&](Role role) {
    return std::ranges::all_of(step_nodes.on,
                               [&](std::size_t node) { return run.cluster.nodes[node].role == role; });
  };
  if ((step.disk != DiskState::kKept || step.action == Action::kFlipBytes) && !only(Role::kOrigin)) {
    return fail("only an origin has a disk");
  }
  if (step.action == Action::kCap && step.direction == Direction::kIn && !only(Role::kEdge))
    return fail("only edges have an uplink to cap");
  if (step.action == Action::kCrowd && !only(Role::kEdge)) return fail("a crowd can only come to a site");
  const auto has_capacity = [&](std::size_t node) { return run.capacity(run.cluster.nodes[node]) > 0; };
  if (step.action == Action::kCrowd && step.share > 0 && !std::ranges::all_of(step_nodes.on, has_capacity)) {
    return fail("`times_capacity` needs edges with a `max_viewers`");
  }
  const bool needs_tidewave = step.action == Action::kCommand || step.action == Action::kEditConfig ||
                              step.action == Action::kForgetShields;
  if (needs_tidewave && run.software != Software::kTidewave) return fail("it needs a Tidewave tree");
  return {};
}

}  // namespace

Result<std::vector<StepNodes>> find_step_nodes(const Run& run) {
  if (std::ranges::max(edge_weights(run)) == 0) {
    return fail(R"({}: `arrive_at` must name an edge or a site, and the cluster has no "{}")",
                run.scenario.name, run.scenario.arrive_at);
  }
  std::vector<StepNodes> nodes_by_step;
  for (const Step& step : run.scenario.steps) {
    StepNodes step_nodes{find(run, step.on, nodes_by_step), find(run, step.with, nodes_by_step)};
    if (step.is_on_links() && (step.with.kind == Kind::kNone || step.with.kind == Kind::kRest)) {
      step_nodes.with = nodes_where(run, [](const NodeConfig&) { return true; });
    }
    if (step.with.kind == Kind::kRest) {
      for (const std::size_t node : step_nodes.on) std::erase(step_nodes.with, node);
    }
    if (const Result<> valid = check(run, step, step_nodes); !valid) {
      return fail("{}: step {} ({}): {}", run.scenario.name, nodes_by_step.size() + 1, step.text,
                  valid.error().message);
    }
    nodes_by_step.push_back(std::move(step_nodes));
  }
  return nodes_by_step;
}

std::vector<double> edge_weights(const Run& run) {
  // A few edges are busy. Steps of the golden ratio scatter them evenly over sites and machines.
  const NodeSet edges = nodes_of(run, Role::kEdge);
  std::vector<double> skew(edges.size());
  for (std::size_t i = 0; i < edges.size(); ++i)
    skew[i] = std::pow(1 - std::fmod(i * std::numbers::phi, 1), 6);
  const double mean = std::reduce(skew.begin(), skew.end()) / skew.size();

  std::vector<double> weights(run.cluster.nodes.size());
  for (std::size_t i = 0; i < edges.size(); ++i) {
    const double above_mean = edges.size() == 1 ? 0 : (skew[i] - mean) / (1 - mean);
    weights[edges[i]] = std::max(kLeastWeight, 1 + (run.scenario.busiest_edge - 1) * above_mean);
    const NodeConfig& edge = run.cluster.nodes[edges[i]];
    const std::string& only = run.scenario.arrive_at;
    if (!only.empty() && only != edge.name && only != edge.site) weights[edges[i]] = 0;
  }
  return weights;
}

std::function<bool(const Acknowledgement&)> favour_busiest_shield(
    const Run& run, const std::vector<StepNodes>& nodes_by_step) {
  std::vector<std::pair<Period, std::string>> owners;
  for (std::size_t index = 0; index < nodes_by_step.size(); ++index) {
    const Step& step = run.scenario.steps[index];
    if (step.on.kind != Kind::kBusiest || step.on.role != Role::kShield || step.on.share > 0) continue;
    const Period period{step.period.from - Programme::kSegmentLength, step.period.until};
    owners.emplace_back(period, run.cluster.nodes[nodes_by_step[index].on.front()].name);
  }
  const auto ranking = std::make_shared<const cache::Ranking>(run.cluster.fleet().shields);
  return [owners, ranking, programme = run.programme()](const auto& segment) {
    if (segment.channel != 0 || std::ranges::count(kMostWatched, segment.rendition) == 0) return true;
    for (const auto& [period, owner] : owners) {
      if (period.holds(programme.due(0, segment.number)))
        return ranking->order(segment.digest.prefix()).front()->name == owner;
    }
    return true;
  };
}

}  // namespace tidewave::rehearse
