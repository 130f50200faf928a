#include "ops/fleet_status.h"

#include <algorithm>
#include <cctype>
#include <cmath>
#include <ctime>

#include "ops/status_format.h"

namespace tidewave::ops {
namespace {

using config::Cluster;
using config::NodeConfig;
using config::Role;
using Severity = Problem::Severity;

// Longer than a survey of the largest fleet takes.
constexpr double kHarmlessClockSeconds = 120;

bool adds_up(std::string_view name) {
  return !name.ends_with("_seconds") && !name.ends_with("_max") && name != "pressure" && name != "position" &&
         name != "ceiling";
}

void add_to(Figures& group, const NodeState& node) {
  group["nodes"] += 1;
  group["ready"] += node.state == "ready" ? 1 : 0;
  for (const auto& [name, value] : node.figures) {
    group[name] = adds_up(name) ? group[name] + value : std::max(group[name], value);
  }
}

// Gathers problems whose texts differ only in their numbers, so that a fleet's thousands read as a few.
class ProblemList {
 public:
  void add(Severity severity, const std::string& text, const std::string& node = {}) {
    std::string kind = text;
    if (!node.empty()) std::erase_if(kind, [](unsigned char c) { return std::isdigit(c) != 0; });
    const auto [place, is_new] = places_.try_emplace({severity, kind}, problems_.size());
    if (is_new) problems_.push_back({severity, text});
    std::vector<std::string>& nodes = problems_[place->second].nodes;
    if (!node.empty() && (nodes.empty() || nodes.back() != node)) nodes.push_back(node);
  }

  // Among equals the order of adding stays.
  std::vector<FleetProblem> worst_first() const {
    std::vector<FleetProblem> all = problems_;
    std::ranges::stable_sort(all, std::greater(), [](const FleetProblem& problem) {
      return std::tuple(problem.severity, problem.nodes.empty(), problem.nodes.size());
    });
    return all;
  }

 private:
  std::vector<FleetProblem> problems_;
  std::map<std::pair<Severity, std::string>, std::size_t> places_;  // By kind.
};

NodeState state_of(const NodeConfig& node, const Result<NodeReport>& report) {
  NodeState state{node.name, std::string(to_string(node.role)), node.host, node.site, "down"};
  if (!report) return state;
  state.figures = report->status.figures;
  state.figures.erase("wall_clock_seconds");
  state.state = report->waiting_for.empty() ? "ready" : "waiting";
  if (node.drained || figure(state.figures, "draining") != 0) state.state = "draining";
  return state;
}

void note_problems(ProblemList& problems, const Cluster& cluster, const NodeState& node,
                   const Result<NodeReport>& report) {
  if (!report)
    return problems.add(Severity::kWarning, fmt::format("{} down: {}", node.role, report.error().message),
                        node.name);
  if (node.state == "waiting") {
    problems.add(Severity::kWarning, fmt::format("{} not ready: {}", node.role, report->waiting_for),
                 node.name);
  }
  if (report->revision != cluster.revision) {
    problems.add(Severity::kNotice,
                 "runs on a cluster.toml that differs from this one; copy it there and run `tidewave reload`",
                 node.name);
  }
  if (const double clock = figure(report->status.figures, "wall_clock_seconds"); clock != 0) {
    const double ahead = clock - static_cast<double>(std::time(nullptr));
    if (std::abs(ahead) > kHarmlessClockSeconds) {
      problems.add(
          Severity::kWarning,
          fmt::format("its clock is {:.0f} min {} this machine's, and sessions and access tokens expire by "
                      "the clock; run NTP",
                      std::abs(ahead) / 60, ahead > 0 ? "ahead of" : "behind"),
          node.name);
    }
  }
  for (const Problem& problem : report->status.problems)
    problems.add(problem.severity, problem.text, node.name);
}

// What no single node can see. Causes come before their effects, from the top of the tree down.
void note_fleet_problems(ProblemList& problems, const FleetStatus& status) {
  const Figures& origins = status.tiers.at("origin");
  if (origins.at("ready") < 2) {
    problems.add(Severity::kCritical,
                 fmt::format("{} of 3 origins are ready, and publishing needs 2", origins.at("ready")));
  }
  std::vector<std::string> stalled;
  for (const auto& [name, channel] : status.channels) {
    if (figure(channel, "stalled") != 0) stalled.push_back(name);
  }
  if (!stalled.empty())
    problems.add(Severity::kWarning, "new segments have stopped in " + list_briefly(stalled));
  const Figures& shields = status.tiers.at("shield");
  const double lost = shields.at("nodes") - shields.at("ready");
  if (shields.at("ready") == 0 || (lost > 1 && lost * 4 >= shields.at("nodes"))) {
    problems.add(Severity::kCritical,
                 fmt::format("{} of {} shields are ready", shields.at("ready"), shields.at("nodes")));
  }
  std::vector<std::string> dark;
  for (const auto& [name, site] : status.sites) {
    if (site.at("ready") == 0) dark.push_back(name);
  }
  if (!dark.empty()) problems.add(Severity::kCritical, "no edge is ready in " + list_briefly(dark));
}

// Edges count a channel's viewers. The rest comes from the origin that is furthest ahead.
std::map<std::string, Figures> channels_of(const Cluster& cluster,
                                           const std::vector<Result<NodeReport>>& reports) {
  std::map<std::string, Figures> channels;
  double furthest = -1;
  for (std::size_t i = 0; i < reports.size(); ++i) {
    if (!reports[i] || cluster.nodes[i].role != Role::kOrigin) continue;
    const double position = figure(reports[i]->status.figures, "position");
    if (position > std::exchange(furthest, std::max(furthest, position)))
      channels = reports[i]->status.channels;
  }
  for (std::size_t i = 0; i < reports.size(); ++i) {
    if (!reports[i] || cluster.nodes[i].role != Role::kEdge) continue;
    for (const auto& [name, figures] : reports[i]->status.channels)
      channels[name]["viewers"] += figure(figures, "viewers");
  }
  return channels;
}

// A sum of spare places means nothing if some edge has no set capacity.
void drop_unknown_spare(FleetStatus& status) {
  for (const NodeState& node : status.nodes) {
    if (node.role != "edge" || node.state != "ready" || node.figures.contains("spare")) continue;
    for (Figures* group : {&status.sites[node.site], &status.tiers["edge"]}) group->erase("spare");
  }
}

}  // namespace

FleetStatus summarize(const Cluster& cluster, const std::vector<Result<NodeReport>>& reports) {
  FleetStatus status{.cluster_id = cluster.id, .channels = channels_of(cluster, reports)};
  ProblemList problems;
  for (std::size_t i = 0; i < reports.size(); ++i) {
    const NodeState& node = status.nodes.emplace_back(state_of(cluster.nodes[i], reports[i]));
    add_to(status.tiers[node.role], node);
    if (node.role == "edge") add_to(status.sites[node.site], node);
    note_problems(problems, cluster, node, reports[i]);
  }
  drop_unknown_spare(status);
  note_fleet_problems(problems, status);
  status.problems = problems.worst_first();
  return status;
}

FleetStatus survey(AdminClient& client, const Cluster& cluster, Duration timeout) {
  return summarize(cluster, ask_reports(client, cluster, cluster.all(), timeout));
}

}  // namespace tidewave::ops
