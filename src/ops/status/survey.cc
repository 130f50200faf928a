#include "ops/status/survey.h"

#include <algorithm>
#include <cstring>
#include <map>

namespace tidewave::ops {
namespace {

using config::NodeConfig;
using config::NodeList;

constexpr std::size_t kFewOnAMachine = 4;
constexpr std::size_t kLargeFleet = 200;
// Beyond kMachineSurveyTime, for the handshake and the way there and back.
constexpr Duration kGatheringSlack = 400ms;

constexpr std::string_view kPortHeld = "its port is held by";

// The first and the last node of each crowded machine.
NodeList choose_gatherers(AdminClient::Nodes nodes) {
  std::map<std::string_view, NodeList> by_host;
  for (const NodeConfig* node : nodes) {
    if (node->control_port != 0) by_host[node->host].push_back(node);
  }
  NodeList gatherers;
  for (const auto& [host, on_it] : by_host) {
    if (on_it.size() > kFewOnAMachine) gatherers.insert(gatherers.end(), {on_it.front(), on_it.back()});
  }
  return gatherers;
}

// By host and name, so that a machine speaks for its own nodes only.
using Gathered = std::map<std::pair<std::string, std::string>, NodeReport>;

Gathered gather(AdminClient& client, const NodeList& gatherers) {
  Gathered gathered;
  const auto replies = client.get(gatherers, kMachineStatusPath, kMachineSurveyTime + kGatheringSlack);
  for (std::size_t i = 0; i < replies.size(); ++i) {
    for (const NodeReport& report : replies[i].and_then(decode_reports).value_or(std::vector<NodeReport>())) {
      gathered.try_emplace({gatherers[i]->host, report.name}, report);
    }
  }
  return gathered;
}

// Thousands of silent edges would use up the time, and the nodes that matter most would seem to be down too.
Gathered ask_all_but_edges(AdminClient& client, AdminClient::Nodes nodes, Duration timeout) {
  NodeList asked;
  std::ranges::copy_if(nodes, std::back_inserter(asked),
                       [](const NodeConfig* node) { return node->role != config::Role::kEdge; });
  Gathered gathered;
  const auto replies = client.get(asked, kStatusPath, timeout);
  for (std::size_t i = 0; i < replies.size(); ++i) {
    if (auto report = replies[i].and_then(decode_report))
      gathered.try_emplace({asked[i]->host, asked[i]->name}, *std::move(report));
  }
  return gathered;
}

}  // namespace

std::vector<Result<NodeReport>> ask_reports(AdminClient& client, const config::Cluster& cluster,
                                            AdminClient::Nodes nodes, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  Gathered gathered;
  if (nodes.size() > kLargeFleet) gathered = ask_all_but_edges(client, nodes, timeout / 8);
  if (timeout >= kSurveyTimeout) gathered.merge(gather(client, choose_gatherers(nodes)));

  NodeList rest;
  std::ranges::copy_if(nodes, std::back_inserter(rest), [&](const NodeConfig* node) {
    return !gathered.contains({node->host, node->name});
  });
  const auto replies =
      client.get(rest, kStatusPath, std::chrono::ceil<Duration>(deadline - std::chrono::steady_clock::now()));

  std::vector<Result<NodeReport>> reports;
  auto next_reply = replies.begin();
  for (const NodeConfig* node : nodes) {
    auto known = gathered.extract({node->host, node->name});
    auto& report =
        reports.emplace_back(known ? std::move(known.mapped()) : (next_reply++)->and_then(decode_report));
    if (report && (report->cluster_id != cluster.id || report->name != node->name)) {
      report = fail("{} {} of cluster {}", kPortHeld, report->name, report->cluster_id);
    }
  }
  return reports;
}

bool is_stopped(const Error& error) {
  return error.message.ends_with(std::strerror(ECONNREFUSED)) || error.message.starts_with(kPortHeld);
}

bool is_shut_out(const Error& error) {
  return error.message.ends_with("certificate revoked");
}

bool lacks_its_key(const config::Cluster& cluster, const config::NodeConfig& node, const NodeReport& report) {
  return !cluster.mutual_tls && faces_viewers(node.role) && node.public_key &&
         !node.public_key->verifies(kKeyProof, report.key_proof);
}

bool is_out_of_reach(const Error& error) {
  return error.message == kNoAnswer || (error.message.starts_with("cannot connect") && !is_stopped(error));
}

}  // namespace tidewave::ops
