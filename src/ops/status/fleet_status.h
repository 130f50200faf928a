// The state of the whole cluster, summed up from what each node says of itself.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/level.h"
#include "base/program.h"
#include "config/cluster.h"
#include "ops/status/experience.h"
#include "ops/status/loss_room.h"
#include "ops/status/survey.h"

namespace tidewave::ops {

using Figures = NodeStatus::Figures;

struct NodeState {
  std::string name;
  std::string role;
  std::string host;
  std::string site;
  std::string state;  // "ready", "draining", "waiting" or "down".
  Figures figures;
};

// One problem, and all the nodes that have it.
struct FleetProblem {
  Problem::Severity severity = Problem::Severity::kWarning;
  std::string text;
  std::vector<std::string> nodes;
};

// A session that plays at several addresses. They are summed over the edges that saw more than one.
struct SharedSession {
  std::string channel;
  std::string session;
  std::string subject;
  double addresses = 0;
};

// A group's figures are its nodes' summed, or the highest where a sum means nothing. Groups of nodes also
// have "nodes" and "ready". Groups of edges have "spare", the newcomers they can admit. If
// "spare_unknown" of their edges cannot tell, they have "spare_at_least" instead.
struct FleetStatus {
  std::string cluster_id;
  std::map<std::string, Figures> tiers;  // By role.
  std::map<std::string, Figures> sites;
  std::map<std::string, Figures> channels;
  Figures ceilings;                    // In bit/s, by site or by ISP, as in "AS 64500".
  std::vector<FleetProblem> problems;  // Worst first.
  std::vector<NodeState> nodes;
  std::vector<LossRoom> losses;
  std::vector<ViewerGroup> experience;
  std::vector<SharedSession> shared_sessions;   // The most shared first.
  Level level = 0;                              // The highest that a node has.
  std::map<std::string, std::size_t> programs;  // How many nodes run each version.

  bool critical() const { return !problems.empty() && problems[0].severity == Problem::Severity::kCritical; }
};

inline bool runs_this_program(const NodeReport& report) {
  return report.version == kVersion && report.newest_level == kLevel;
}

// Whether this program could take the place of that node's, with the cluster running.
inline bool can_run_beside(const NodeReport& report) {
  const Level oldest = oldest_level_beside(kLevel);
  return report.newest_level >= oldest && report.newest_level <= kLevel + 1 && report.level <= kLevel &&
         (report.level == 0 || report.level >= oldest);
}

// `reports` has one for each node of the cluster, in order.
FleetStatus summarize(const config::Cluster& cluster, const std::vector<Result<NodeReport>>& reports);

FleetStatus survey(AdminClient& client, const config::Cluster& cluster, std::optional<Duration> timeout = {});

}  // namespace tidewave::ops
