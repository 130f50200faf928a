#include "ops/status/fleet_status.h"

#include <algorithm>
#include <cctype>
#include <cmath>
#include <ctime>
#include <set>

#include "base/program.h"
#include "base/text.h"
#include "config/folder.h"
#include "config/joined_edges.h"
#include "config/operator_tokens.h"
#include "config/secrets.h"
#include "config/sites.h"
#include "ops/control/stored.h"
#include "ops/status/status_format.h"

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
         !name.starts_with("ceiling");
}

void add_to(Figures& group, const NodeState& node) {
  group["nodes"] += 1;
  group["ready"] += node.state == "ready" ? 1 : 0;
  for (const auto& [name, value] : node.figures) {
    group[name] = adds_up(name) ? group[name] + value : std::max(group[name], value);
  }
}

void settle_spare(Figures& group) {
  if (!group.contains("spare_unknown")) return;
  group["spare_at_least"] += figure(group, "spare");
  group.erase("spare");
  group.erase("places");
}

// Orders problems of one severity so that causes stand above their effects: from the top of the tree down,
// and within a tier in the order of these.
enum class Stage : std::uint8_t { kNodeDown, kTier, kNodeWaiting, kNode };
using Depth = std::pair<Role, Stage>;

// Gathers problems whose texts differ only in their numbers, so that a fleet's thousands read as a few.
class ProblemList {
 public:
  void add(Severity severity, Depth depth, const std::string& text, const std::string& node = {}) {
    std::string kind = text;
    // Origins are few, and what they report names other origins.
    const bool is_exact = node.empty() || (depth.first == Role::kOrigin && depth.second != Stage::kNodeDown);
    if (!is_exact) std::erase_if(kind, [](unsigned char c) { return std::isdigit(c) != 0; });
    const auto [place, is_new] = places_.try_emplace({severity, kind}, problems_.size());
    if (is_new) problems_.push_back({{severity, text}, depth});
    std::vector<std::string>& nodes = problems_[place->second].first.nodes;
    if (!node.empty() && (nodes.empty() || nodes.back() != node)) nodes.push_back(node);
  }

  // A dead node leads the warnings. Among equals, the problem that more nodes have comes first.
  std::vector<FleetProblem> worst_first() const {
    auto sorted = problems_;
    std::ranges::stable_sort(sorted, {}, [](const auto& listed) {
      const auto& [problem, depth] = listed;
      const bool is_outage = depth.second == Stage::kNodeDown || problem.severity == Severity::kCritical;
      return std::tuple(-static_cast<int>(problem.severity), !is_outage, depth, -std::ssize(problem.nodes));
    });
    std::vector<FleetProblem> all;
    all.reserve(sorted.size());
    for (auto& [problem, depth] : sorted) all.push_back(std::move(problem));
    return all;
  }

 private:
  std::vector<std::pair<FleetProblem, Depth>> problems_;
  std::map<std::pair<Severity, std::string>, std::size_t> places_;  // By kind.
};

bool too_few_origins(const FleetStatus& status) {
  return status.tiers.at("origin").at("ready") < 2;
}

bool too_few_shields(const FleetStatus& status) {
  const Figures& shields = status.tiers.at("shield");
  const double lost = shields.at("nodes") - shields.at("ready");
  return shields.at("ready") == 0 || (lost > 1 && lost * 4 >= shields.at("nodes"));
}

std::vector<std::string> stalled_channels(const FleetStatus& status) {
  std::vector<std::string> stalled;
  for (const auto& [name, channel] : status.channels) {
    if (figure(channel, "stalled") != 0) stalled.push_back(name);
  }
  return stalled;
}

// A node that is out is as serious as what it may have caused.
Severity severity_of_outage(const FleetStatus& status, const NodeConfig& node) {
  const auto is_a_cause = [&] {
    if (node.role == Role::kOrigin) return too_few_origins(status) || !stalled_channels(status).empty();
    if (node.role == Role::kShield) return too_few_shields(status);
    const bool is_edge = node.role == Role::kEdge;
    return (is_edge ? status.sites.at(node.site) : status.tiers.at("router")).at("ready") == 0;
  };
  return is_a_cause() ? Severity::kCritical : Severity::kWarning;
}

NodeState state_of(const NodeConfig& node, const Result<NodeReport>& report) {
  NodeState state{node.name, std::string(to_string(node.role)), node.host, node.site, "down"};
  if (report) state.figures = report->status.figures;
  if (node.joined_cell) state.figures["joined"] = 1;
  if (!report) return state;
  state.figures.erase("wall_clock_seconds");
  state.state = report->waiting_for.empty() ? "ready" : "waiting";
  if (node.drained || figure(state.figures, "draining") != 0) state.state = "draining";
  for (const char* room : {"spare", "failover_room"}) {
    const bool tells = state.figures.contains(room) || state.figures.contains("spare_unknown");
    if (state.state != "ready" && tells) state.figures[room] = 0;
  }
  if (state.state != "ready") {
    state.figures.erase("spare_unknown");
    state.figures.erase("spare_at_least");
  }
  return state;
}

void note_problems(ProblemList& problems, const Cluster& cluster, const FleetStatus& status,
                   std::size_t index, const Result<NodeReport>& report) {
  const NodeConfig& node = cluster.nodes[index];
  const auto add = [&](Severity severity, Stage stage, const std::string& text) {
    problems.add(severity, {node.role, stage}, text, node.name);
  };
  if (!report) {
    return add(severity_of_outage(status, node), Stage::kNodeDown,
               fmt::format("{} down: {}", to_string(node.role), report.error().message));
  }
  std::vector<Problem> reported = report->status.problems;
  if (status.nodes[index].state == "waiting") {
    Severity severity = severity_of_outage(status, node);
    // The node may also list what it is waiting for among its problems.
    if (const auto same = std::ranges::find(reported, report->waiting_for, &Problem::text);
        same != reported.end()) {
      severity = std::max(severity, same->severity);
      reported.erase(same);
    }
    add(severity, Stage::kNodeWaiting,
        fmt::format("{} not ready: {}", to_string(node.role), report->waiting_for));
  }
  if (const double clock = figure(report->status.figures, "wall_clock_seconds"); clock != 0) {
    const double ahead = clock - static_cast<double>(std::time(nullptr));
    if (std::abs(ahead) > kHarmlessClockSeconds) {
      add(Severity::kWarning, Stage::kNode,
          fmt::format("its clock is {:.0f} min {} this machine's, and sessions and access tokens expire by "
                      "the clock; run NTP",
                      std::abs(ahead) / 60, ahead > 0 ? "ahead of" : "behind"));
    }
  }
  for (const Problem& problem : reported) add(problem.severity, Stage::kNode, problem.text);
}

// Nodes that are not as this folder and this program would have them.
void note_differences(ProblemList& problems, const Cluster& cluster,
                      const std::vector<Result<NodeReport>>& reports) {
  // A host with no edge or router has none to compare with.
  const bool has_keys = config::read_keys(cluster, config::secret::kSessionKeys).has_value();
  const std::string keys = keys_revision(cluster, Role::kEdge);
  const std::string access = access_revision(cluster);
  for (std::size_t i = 0; i < reports.size(); ++i) {
    if (!reports[i]) continue;
    const NodeConfig& node = cluster.nodes[i];
    const NodeReport& report = *reports[i];
    const auto add = [&](Severity severity, const std::string& text) {
      problems.add(severity, {node.role, Stage::kNode}, text, node.name);
    };
    if (has_keys && faces_viewers(node.role) && has_other_keys(report, keys)) {
      add(Severity::kCritical, "has other session or entry keys than this folder; run `tidewave apply`");
    }
    // Another release may count other settings as rules.
    const bool may_differ = report.version == kVersion || report.revision != cluster.revision;
    if (may_differ && !report.access_revision.empty() && report.access_revision != access) {
      add(Severity::kCritical,
          "admits nodes, packagers or viewers by other keys or rules than this cluster.toml; run `tidewave "
          "apply`");
    } else if (report.revision != cluster.revision) {
      add(Severity::kNotice, "runs on a cluster.toml that differs from this one; run `tidewave apply`");
    }
    if (!report.version.empty() && report.version != kVersion) {
      add(Severity::kWarning,
          fmt::format(
              "runs version {}, and this is {}; install one everywhere and {}", report.version, kVersion,
              can_run_beside(report) ? "run `tidewave restart`" : "stop every node before you start any"));
    }
  }
  if (const auto same = config::check_operator_tokens(cluster); !same)
    problems.add(Severity::kCritical, {Role::kOrigin, Stage::kTier}, same.error().message);
}

void note_levels(ProblemList& problems, const Cluster& cluster, Level level,
                 const std::vector<Result<NodeReport>>& reports) {
  for (std::size_t i = 0; i < reports.size(); ++i) {
    if (!reports[i] || reports[i]->newest_level == 0 || reports[i]->newest_level >= level) continue;
    problems.add(Severity::kCritical, {cluster.nodes[i].role, Stage::kNode},
                 fmt::format("its program does not speak level {}; start it on the newer one", level),
                 cluster.nodes[i].name);
  }
  const auto speaks_more = [&](const Result<NodeReport>& report) {
    return report && report->newest_level > level;
  };
  if (level > 0 && std::ranges::all_of(reports, speaks_more)) {
    problems.add(Severity::kNotice, {Role::kOrigin, Stage::kTier},
                 "every node runs the new program; `tidewave upgrade --finish` ends the upgrade");
  }
}

// What no single node can see.
void note_fleet_problems(ProblemList& problems, const FleetStatus& status) {
  const auto add = [&](Role role, const std::string& text) {
    problems.add(Severity::kCritical, {role, Stage::kTier}, text);
  };
  if (too_few_origins(status)) {
    add(Role::kOrigin, fmt::format("{} of 3 origins are ready, and publishing needs 2",
                                   status.tiers.at("origin").at("ready")));
  }
  if (const auto stalled = stalled_channels(status); !stalled.empty())
    add(Role::kOrigin, "new segments have stopped in " + list_briefly(stalled));
  if (too_few_shields(status)) {
    const Figures& shields = status.tiers.at("shield");
    add(Role::kShield, fmt::format("{} of {} shields are ready", shields.at("ready"), shields.at("nodes")));
  }
  std::vector<std::string> dark;
  for (const auto& [name, site] : status.sites) {
    if (site.at("ready") == 0) dark.push_back(name);
  }
  if (!dark.empty()) add(Role::kEdge, "no edge is ready in " + list_briefly(dark));
}

// Of the ready ones if there are any, as another may be of another history. Empty if none answers.
NodeStatus of_furthest_origin(const Cluster& cluster, const std::vector<Result<NodeReport>>& reports) {
  NodeStatus status;
  std::pair furthest(false, -1.0);
  for (std::size_t i = 0; i < reports.size(); ++i) {
    if (!reports[i] || cluster.nodes[i].role != Role::kOrigin) continue;
    const std::pair rank(reports[i]->waiting_for.empty(), figure(reports[i]->status.figures, "position"));
    if (rank > std::exchange(furthest, std::max(furthest, rank))) status = reports[i]->status;
  }
  return status;
}

// Adds what edges count to an origin's `channels`.
std::map<std::string, Figures> with_viewers(std::map<std::string, Figures> channels, const Cluster& cluster,
                                            const std::vector<Result<NodeReport>>& reports) {
  for (std::size_t i = 0; i < reports.size(); ++i) {
    if (!reports[i] || cluster.nodes[i].role != Role::kEdge) continue;
    for (const auto& [name, figures] : reports[i]->status.channels) {
      channels[name]["viewers"] += figure(figures, "viewers");
      if (!figures.contains("reserve_percent")) continue;
      channels[name]["reserve_percent"] = figures.at("reserve_percent");
      channels[name]["reserve_left"] += reports[i]->waiting_for.empty() ? figure(figures, "reserve_left") : 0;
    }
  }
  return channels;
}

std::vector<SharedSession> most_shared_sessions(const std::vector<Result<NodeReport>>& reports) {
  constexpr double kOneViewersAddresses = 2;  // As of a phone that leaves the house.
  constexpr std::size_t kMostListed = 100;
  std::map<std::pair<std::string_view, std::string_view>, double> addresses;
  std::set<std::pair<std::string_view, std::string_view>> seen;
  std::map<std::pair<std::string_view, std::string_view>, double> seen_again;  // By channel and session.
  for (const Result<NodeReport>& report : reports) {
    if (!report) continue;
    for (const auto& [channel, figures] : report->status.channels) {
      for (const auto& [name, count] : figures) {
        if (std::string_view who = name; take_prefix(who, "shared:")) addresses[{channel, who}] += count;
        if (std::string_view where = name;
            take_prefix(where, "address:") && !seen.emplace(channel, where).second)
          ++seen_again[{channel, take_until(where, ' ')}];
      }
    }
  }
  std::vector<SharedSession> shared;
  for (const auto& [key, sum] : addresses) {
    auto [channel, subject] = key;
    const std::string_view session = take_until(subject, ' ');
    const double count = sum - seen_again[{channel, session}];
    if (count > kOneViewersAddresses)
      shared.push_back({std::string(channel), std::string(session), std::string(subject), count});
  }
  std::ranges::stable_sort(shared, std::greater(), &SharedSession::addresses);
  shared.resize(std::min(shared.size(), kMostListed));
  return shared;
}

}  // namespace

FleetStatus summarize(const Cluster& cluster, const std::vector<Result<NodeReport>>& reports) {
  const NodeStatus origin = of_furthest_origin(cluster, reports);
  FleetStatus status{.cluster_id = cluster.id, .channels = with_viewers(origin.channels, cluster, reports)};
  for (const auto& [name, bandwidth] : origin.figures) {
    if (std::string_view key = name; take_prefix(key, "ceiling:"))
      status.ceilings[std::string(key)] = bandwidth;
  }
  ProblemList problems;
  for (std::size_t i = 0; i < reports.size(); ++i) {
    const NodeState& node = status.nodes.emplace_back(state_of(cluster.nodes[i], reports[i]));
    add_to(status.tiers[node.role], node);
    if (node.role == "edge") add_to(status.sites[node.site], node);
    if (!reports[i] || reports[i]->version.empty()) continue;
    status.level = std::max(status.level, reports[i]->level);
    ++status.programs[reports[i]->version];
  }
  std::map<std::string, SiteLoad> loads;
  settle_spare(status.tiers["edge"]);
  for (auto& [name, site] : status.sites) {
    settle_spare(site);
    loads[name] = {figure(site, "viewers"), figure(site, "failover_room"), !site.contains("spare_unknown")};
  }
  status.losses = room_for_losses(cluster, loads);
  // An origin that is alone cannot see this, because the stream clock has stopped too.
  if (status.tiers.at("origin").at("ready") == 0) {
    for (auto& [name, channel] : status.channels) {
      if (channel.contains("stalled") && figure(channel, "ended") == 0) channel["stalled"] = 1;
    }
  }
  for (std::size_t i = 0; i < reports.size(); ++i) note_problems(problems, cluster, status, i, reports[i]);
  note_differences(problems, cluster, reports);
  note_levels(problems, cluster, status.level, reports);
  const auto missed = config::edges_that_routers_miss(cluster);
  const std::set<std::string_view> is_missed(missed.begin(), missed.end());
  for (const NodeConfig& node : cluster.nodes) {
    if (!is_missed.contains(node.name)) continue;
    const std::string_view text = node.joined_cell ? "routers can send it nobody; its token needs a "
                                                     "`--public-url`, which for HTTPS begins with https:"
                                                   : config::kRoutersMissIt;
    problems.add(Severity::kWarning, {Role::kEdge, Stage::kNode}, std::string(text), node.name);
  }
  note_fleet_problems(problems, status);
  status.experience = experience_of(cluster, reports);
  for (const std::string& trouble : troubles_of_viewers(status.experience, status.ceilings))
    problems.add(Severity::kWarning, {Role::kEdge, Stage::kTier}, trouble);
  for (auto& [name, figures] : status.sites) {
    if (const auto site = cluster.sites.find(name); site != cluster.sites.end() && site->second.exclusive)
      figures["exclusive"] = 1;
  }
  status.shared_sessions = most_shared_sessions(reports);
  status.problems = problems.worst_first();
  return status;
}

static FleetStatus with_invitations(FleetStatus status, const Cluster& cluster,
                                    const timeline::Membership& membership) {
  const auto is_outdated = [rotations = key_rotations(cluster),
                            admin_key = cluster.admin_key.hex()](const auto& one) {
    return one.second->admin_key == admin_key && one.second->rotations < rotations;
  };
  if (std::ranges::any_of(membership.invitations, is_outdated)) {
    status.problems.insert(
        status.problems.begin(),
        {Severity::kCritical,
         "no edge can join, as the keys for joined edges are from before a rotation: run `tidewave reload`"});
  }
  return status;
}

FleetStatus survey(AdminClient& client, const Cluster& cluster, std::optional<Duration> timeout) {
  auto reports = ask_reports(client, cluster, cluster.all(), timeout.value_or(survey_timeout(cluster)));
  const auto membership = read_membership(client, cluster.all(), reports);
  if (!membership || membership->sites.empty()) {
    FleetStatus status = summarize(cluster, reports);
    if (!membership)
      status.problems.push_back(
          {Severity::kNotice, "joined edges are left out: " + membership.error().message});
    return membership ? with_invitations(std::move(status), cluster, *membership) : status;
  }
  Cluster whole = cluster;
  set_joined_edges(whole, *membership);
  const config::NodeList nodes = whole.all();
  std::ranges::move(ask_reports(client, whole, std::span(nodes).subspan(reports.size()),
                                timeout.value_or(survey_timeout(whole))),
                    std::back_inserter(reports));
  return with_invitations(summarize(whole, reports), cluster, *membership);
}

}  // namespace tidewave::ops
