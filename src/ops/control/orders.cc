#include "ops/control/orders.h"

#include <algorithm>
#include <list>
#include <set>
#include <thread>

#include "base/text.h"
#include "config/folder.h"
#include "config/joined_edges.h"
#include "config/secrets.h"
#include "net/client/client.h"
#include "net/io/loop.h"
#include "ops/control/editions.h"
#include "ops/control/invitations.h"
#include "ops/control/stored.h"
#include "ops/progress.h"
#include "ops/status/fleet_status.h"
#include "ops/status/status_format.h"

namespace tidewave::ops {

using config::Cluster;
using config::NodeConfig;
using config::Role;

NodeList listening_among(const NodeList& nodes) {
  net::Loop loop;
  std::list<net::ClientConnection> probes;
  std::set<const NodeConfig*> listening;
  std::size_t ended = 0;
  for (const NodeConfig* node : nodes) {
    for (const std::uint16_t port : {node->port, node->peer_port}) {
      if (port == 0) continue;
      probes.emplace_back(loop, Address{node->host, port}).when_connected([&, node](const auto& connected) {
        if (connected) listening.insert(node);
        ++ended;
      });
    }
  }
  loop.run_until([&] { return ended == probes.size(); }, Orders::kReportTimeout);
  return {listening.begin(), listening.end()};
}

Result<NodeList> select_nodes(const Cluster& cluster, const std::vector<std::string>& names) {
  const auto answers_to = [](const NodeConfig& node, const std::string& name) {
    return name == node.name || name == node.host || name == to_string(node.role) ||
           (name == node.site && !name.empty());
  };
  for (const std::string& name : names) {
    if (std::ranges::any_of(cluster.nodes, [&](const NodeConfig& node) { return answers_to(node, name); }))
      continue;
    return fail(R"({} has no node, role, site or host named "{}")", cluster.file.string(), name);
  }
  NodeList nodes = cluster.all();
  std::erase_if(nodes, [&](const NodeConfig* node) {
    return !names.empty() &&
           std::ranges::none_of(names, [&](const std::string& name) { return answers_to(*node, name); });
  });
  return nodes;
}

std::string names_of(const NodeList& nodes) {
  std::vector<std::string> names;
  for (const NodeConfig* node : nodes) names.push_back(node->name);
  return list_briefly(names);
}

Result<> Orders::all_succeeded(const NodeList& nodes, const AdminClient::Replies& replies) {
  NodeList failed;
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    if (!replies[i]) failed.push_back(nodes[i]);
  }
  if (failed.empty()) return {};
  const auto first = std::ranges::find_if(replies, [](const auto& reply) { return !reply; });
  return fail("{}: {}", names_of(failed), first->error().message);
}

Result<> Orders::keep_trying(Duration limit, const std::function<Result<>()>& attempt) {
  const auto deadline = std::chrono::steady_clock::now() + limit;
  for (;; std::this_thread::sleep_for(200ms)) {
    Result<> outcome = attempt();
    if (outcome || std::chrono::steady_clock::now() >= deadline) return outcome;
  }
}

Result<Orders> Orders::open(const Cluster& cluster) {
  const auto token_file = secret_path(cluster, config::secret::kAdminToken);
  if (!std::filesystem::exists(token_file)) {
    return fail("this needs the admin credential, {}; run it in the folder that `tidewave init` wrote",
                token_file.string());
  }
  return AdminClient::open(cluster).map([&](auto client) { return Orders(cluster, std::move(client)); });
}

Result<> Orders::order(const NodeList& nodes, const Command& command) {
  return all_succeeded(nodes, client_->order(nodes, command, kOrderTimeout));
}

Result<std::string> Orders::order_an_origin(Command command) {
  double seen = 0;
  const NodeList origins = those_that(cluster_.with_role(Role::kOrigin), [&](const NodeReport& report) {
    seen = std::max(seen, figure(report.status.figures, "position"));
    return true;
  });
  command.arguments.insert(
      {{"order", config::make_secret().substr(0, 16)}, {"seen", fmt::format("{:.0f}", seen)}});
  Result<std::string> reply = fail("no origin answers; `tidewave status` shows why");
  for (const NodeConfig* origin : origins) {
    reply = client_->order(NodeList{origin}, command, kOrderTimeout).front();
    if (reply) break;
  }
  return reply;
}

void Orders::warn_if_unknown(const std::string& channel) {
  const auto lists_it = [&](const NodeReport& report) { return report.status.channels.contains(channel); };
  if (!those_that(cluster_.with_role(Role::kOrigin), lists_it).empty()) return;
  fmt::print(stderr, "tidewave: no origin lists a channel \"{}\"; `tidewave status` has the names\n",
             channel);
}

NodeList Orders::running(const NodeList& nodes) {
  return those_that(nodes, [](const NodeReport&) { return true; });
}

std::vector<Result<NodeReport>> Orders::reports(const NodeList& nodes) {
  return ask_reports(*client_, cluster_, nodes, std::max(kReportTimeout, survey_timeout(cluster_)));
}

NodeList Orders::those_that(const NodeList& nodes, const std::function<bool(const NodeReport&)>& are) {
  const auto answers = reports(nodes);
  NodeList answering;
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    if (answers[i] && are(*answers[i])) answering.push_back(nodes[i]);
  }
  return answering;
}

Result<> Orders::keep_asking(const NodeList& nodes, Duration limit,
                             const std::function<Result<>(Reports)>& judge) {
  std::vector<double> missing(nodes.size());
  // The peak in the first period, and then the least at the end of any, so a count that only wavers ends it.
  std::vector<double> to_beat(nodes.size());
  for (bool is_first = true;; is_first = false) {
    Result<> outcome = keep_trying(limit, [&] {
      const auto answers = reports(nodes);
      for (std::size_t i = 0; i < nodes.size(); ++i) {
        if (answers[i]) missing[i] = figure(answers[i]->status.figures, "copies_missing");
        if (is_first) to_beat[i] = std::max(to_beat[i], missing[i]);
      }
      return judge(answers);
    });
    if (outcome) return outcome;
    bool gains = false;
    for (std::size_t i = 0; i < nodes.size(); ++i) {
      if (missing[i] >= to_beat[i]) continue;
      to_beat[i] = missing[i];
      if (outcome.error().message != fmt::format("{}: {}", nodes[i]->name, kLacksCopies)) continue;
      say("{} has {:.0f} files left to read or copy.", nodes[i]->name, missing[i]);
      gains = true;
    }
    if (!gains) return outcome;
  }
}

Result<> Orders::await(const NodeList& nodes, Duration limit, const Condition& condition) {
  return keep_asking(nodes, limit, [&](Reports answers) {
    AdminClient::Replies outcomes;
    for (const auto& report : answers)
      outcomes.push_back(condition(report).map([] { return std::string(); }));
    return all_succeeded(nodes, outcomes);
  });
}

Result<> Orders::await_other_origins(const NodeConfig& spared, OriginRule rule) {
  const NodeList origins = cluster_.with_role(Role::kOrigin);
  return keep_asking(origins, kRecoveryLimit / 3,
                     [&](Reports answers) { return rule(origins, answers, spared); })
      .map_error([&](const Error& error) {
        return Error{fmt::format("the cluster cannot do without {} now. {}", spared.name, error.message)};
      });
}

Result<> Orders::can_do_without(const NodeList& leaving, Role role) {
  if (only(leaving, role).empty()) return {};
  const NodeList tier = cluster_.with_role(role);
  const auto answers = reports(tier);
  Result<> spared = can_spare(tier, answers, leaving);
  if (!spared || role != Role::kShield) return spared;
  // One that the operator cannot reach may still serve the edges.
  NodeList going;
  NodeList staying;
  NodeList unheard;
  for (std::size_t i = 0; i < tier.size(); ++i) {
    if (tier[i]->drained || (answers[i] && !is_healthy(answers[i]))) continue;
    if (std::ranges::count(leaving, tier[i]) > 0)
      going.push_back(tier[i]);
    else
      (answers[i] ? staying : unheard).push_back(tier[i]);
  }
  return going.empty() ? Result<>() : none_depends_on(going, staying.empty() ? unheard : staying, leaving);
}

// A shield is ready once it hears the origins, whether or not its callers get through to it.
Result<> Orders::none_depends_on(const NodeList& leaving, const NodeList& staying, const NodeList& excused) {
  const auto those_who_say = [&](std::string_view answer, const NodeList& nodes, const NodeList& shields) {
    Command command{"try-shields"};
    for (const NodeConfig* shield : shields) command.arguments[shield->name];
    const auto replies = client_->order(nodes, command, kTrialTimeout);
    NodeList saying;
    for (std::size_t i = 0; i < nodes.size(); ++i) {
      if (replies[i] && *replies[i] == answer) saying.push_back(nodes[i]);
    }
    return saying;
  };
  NodeList callers =
      joined_edges(membership(cluster_.with_role(Role::kOrigin)).value_or(timeline::Membership()));
  std::ranges::copy_if(cluster_.all(), std::back_inserter(callers), [](const NodeConfig* node) {
    return faces_viewers(node->role) && !node->joined_cell;
  });
  std::erase_if(callers, [&](const NodeConfig* node) {
    return std::ranges::count(excused, node->name, &NodeConfig::name) > 0;
  });
  const NodeList stranded = those_who_say("reached", those_who_say("unreached", callers, staying), leaving);
  if (stranded.empty()) return {};
  return fail("nothing was changed, as {} can reach no ready shield but {}; repair the way to {} first",
              names_of(stranded), names_of(leaving), staying.empty() ? "another" : names_of(staying));
}

Orders::Roll Orders::call_roll(const NodeList& nodes) {
  const auto answers = reports(nodes);
  Roll roll;
  NodeList refusing;
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    if (answers[i]) {
      roll.answering.push_back(nodes[i]);
    } else if (is_stopped(answers[i].error())) {
      refusing.push_back(nodes[i]);
    } else if (!is_shut_out(answers[i].error())) {
      roll.silent.push_back(nodes[i]);
    }
  }
  std::ranges::copy(listening_among(refusing), std::back_inserter(roll.silent));
  return roll;
}

NodeList Orders::moved_among(const NodeList& nodes) {
  const auto answers = reports(nodes);
  NodeList moved;
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    const bool is_known = answers[i] && answers[i]->role_port != 0;
    if (is_known && answers[i]->role_port != nodes[i]->role_port() &&
        !lacks_its_key(cluster_, *nodes[i], *answers[i]))
      moved.push_back(nodes[i]);
  }
  return moved;
}

Result<timeline::Membership> Orders::membership(const NodeList& origins) {
  return read_membership(*client_, origins, reports(origins));
}

Result<timeline::StoredSettings> Orders::stored_settings(const NodeList& origins) {
  return read_stored_settings(*client_, origins, reports(origins));
}

Cluster Orders::as_running(const NodeList& origins) {
  return ops::as_running(cluster_, *client_, origins);
}

std::optional<Duration> Orders::longest_lease(const NodeList& origins, const std::string& channel) {
  std::optional<Duration> longest;
  for (const auto& reply :
       client_->order(origins, {"longest-lease", {{"channel", channel}}}, kReportTimeout)) {
    if (const auto seconds = parse_number<std::uint32_t>(reply.value_or("")))
      longest = std::max<Duration>(longest.value_or(0s), std::chrono::seconds(*seconds));
  }
  return longest;
}

NodeList Orders::joined_edges(const timeline::Membership& membership) {
  if (membership.sites.empty()) return {};
  Cluster whole = cluster_;
  set_joined_edges(whole, membership);
  NodeList edges;
  for (NodeConfig& node : whole.nodes) {
    if (node.joined_cell) edges.push_back(&joined_.emplace_back(std::move(node)));
  }
  return edges;
}

Result<> Orders::supply_joined_edges(const NodeList& origins) {
  return membership(origins).and_then([&](const timeline::Membership& all) -> Result<> {
    if (all.invitations.empty()) return {};
    return read_editions(*this)
        .and_then([&](const timeline::Editions& editions) -> Result<> {
          Result<> newest = has_newest_secrets(cluster_, editions);
          if (newest) return update_invitations(*this, cluster_, all);
          if (key_rotations(cluster_) > editions.last->rotations) return newest;
          warn("Joined edges keep what they have, as {}.", newest.error().message);
          return {};
        })
        .and_then([&] { return commit_reloaded_edition(*this, cluster_); });
  });
}

Result<> Orders::stop(const NodeList& nodes) {
  // One that did not take the order may be stopping anyway.
  const Result<> obeyed = order(nodes, {"stop"});
  return await(nodes, kOrderTimeout, [&](const Result<NodeReport>& report) -> Result<> {
    if (!report) return is_stopped(report.error()) ? Result<>() : fail(report.error());
    return obeyed ? fail("has not stopped") : obeyed;
  });
}

Result<> Orders::stop_process(const NodeConfig& node, const std::string& incarnation) {
  const Result<> obeyed = order({&node}, {"stop", {{"incarnation", incarnation}}});
  return await({&node}, kOrderTimeout, [&](const Result<NodeReport>& report) -> Result<> {
    if (!report) return is_stopped(report.error()) ? Result<>() : fail(report.error());
    if (report->incarnation != incarnation) return {};
    return obeyed ? fail("has not stopped") : obeyed;
  });
}

}  // namespace tidewave::ops
