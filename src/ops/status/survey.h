// Asks nodes how they are.
#pragma once

#include <vector>

#include "base/admin_messages.h"
#include "ops/control/admin_client.h"

namespace tidewave::ops {

// Leaves time to start and to print within two seconds.
inline constexpr Duration kSurveyTimeout = 1600ms;
// Reading the reports of the largest fleets takes longer than that by itself.
inline Duration survey_timeout(const config::Cluster& cluster) {
  return std::max<Duration>(kSurveyTimeout, 175us * cluster.nodes.size());
}

// For each of `nodes` in order. A node that gives another name or cluster than the file's has not answered.
//
// Where many nodes share a machine under mutual TLS, two of them are asked for all its reports. Only those
// that they could not give are then asked for one by one.
std::vector<Result<NodeReport>> ask_reports(AdminClient& client, const config::Cluster& cluster,
                                            AdminClient::Nodes nodes, Duration timeout);

// Why a node gave no report. Its machine says that nothing of it listens; or its certificate is revoked; or
// nothing shows whether it runs.
bool is_stopped(const Error& error);
bool is_shut_out(const Error& error);
bool is_out_of_reach(const Error& error);

// Without mutual TLS, an edge or router still answers after `tidewave rekey`. What it says may be a thief's
// word.
bool lacks_its_key(const config::Cluster& cluster, const config::NodeConfig& node, const NodeReport& report);

// `keys` is the config::keys_revision() of the node's role.
inline bool has_other_keys(const NodeReport& report, const std::string& keys) {
  return !report.keys_revision.empty() && report.keys_revision != keys;
}

}  // namespace tidewave::ops
