// Restarts nodes in turn, so that the stream goes on.
#include <algorithm>
#include <map>
#include <thread>

#include "base/program.h"
#include "config/check.h"
#include "ops/control/orders.h"
#include "ops/control/upgrade.h"
#include "ops/progress.h"
#include "ops/status/fleet_status.h"
#include "ops/status/status_format.h"

namespace tidewave::ops {
namespace {

using config::NodeConfig;
using config::Role;

// Time for caches to warm and for viewers to settle, before the next node goes.
constexpr Duration kRestBetweenRestarts = 2s;

// For all but origins.
std::vector<NodeList> restart_rounds(const NodeList& nodes) {
  std::vector<NodeList> rounds;
  const auto one_at_a_time = [&](Role role) {
    for (const NodeConfig* node : only(nodes, role)) rounds.push_back({node});
  };
  one_at_a_time(Role::kShield);
  one_at_a_time(Role::kRouter);
  const std::size_t first_edge_round = rounds.size();
  std::map<std::string, std::size_t> taken_by_site;
  for (const NodeConfig* node : only(nodes, Role::kEdge)) {
    const std::size_t round = first_edge_round + taken_by_site[node->site]++;
    rounds.resize(std::max(rounds.size(), round + 1));
    rounds[round].push_back(node);
  }
  return rounds;
}

bool is_draining(const NodeReport& report) {
  return figure(report.status.figures, "draining") != 0;
}

}  // namespace

// Where there is only one shield, there is no other way to renew it.
Result<> Orders::can_restart(const NodeList& round) {
  const NodeList shields = cluster_.with_role(Role::kShield);
  const auto in_service = std::ranges::count(shields, false, &NodeConfig::drained);
  return in_service > 1 ? can_do_without(round, Role::kShield) : Result<>();
}

// A packager may open a segment's uploads as it begins, and never retry. So an origin is of use to it only
// from the first segment that begins after its start, which is the second to be listed.
void Orders::await_whole_segments(const NodeConfig& origin) {
  std::map<std::string, double> first_seen;
  const Result<> listed = await({&origin}, kRecoveryLimit, [&](const Result<NodeReport>& report) -> Result<> {
    if (!report) return fail(report.error());
    std::vector<std::string> awaited;
    for (const auto& [name, channel] : report->status.channels) {
      if (!channel.contains("last_segment") || figure(channel, "ended") != 0 ||
          figure(channel, "stalled") != 0)
        continue;
      const double last = figure(channel, "last_segment");
      double& first = first_seen.try_emplace(name, last).first->second;
      first = std::min(first, last);  // A new event has its own numbers.
      if (last < first + 2) awaited.push_back(name);
    }
    return awaited.empty() ? Result<>()
                           : fail("has not listed two new segments of {}", list_briefly(awaited));
  });
  if (!listed) warn("Waiting no longer. {}.", listed.error().message);
}

// A standby's segments, and a broadcast's first, are not listed, and may be longer. But the other origins see
// them arriving.
void Orders::await_uploads_begun_before(std::chrono::steady_clock::time_point back) {
  const auto has_none = [&](const Result<NodeReport>& report) -> Result<> {
    const double age = report ? figure(report->status.figures, "oldest_upload_seconds") : 0;
    if (std::chrono::duration<double>(age) <= std::chrono::steady_clock::now() - back) return {};
    return fail("is still getting an upload that began {:.0f} s ago", age);
  };
  if (const Result<> ended = await(cluster_.with_role(Role::kOrigin), kRecoveryLimit, has_none); !ended)
    warn("Waiting no longer. {}.", ended.error().message);
}

Result<> Orders::restart_together(const NodeList& nodes, const NodeList& callers) {
  if (auto able = can_restart(nodes); !able) return able;
  say("Restarting {}.", names_of(nodes));
  const auto old_incarnations =
      client_->order(nodes, {"restart", {{"version", kVersion}, {"keep-ports", ""}}}, kOrderTimeout);
  if (auto obeyed = all_succeeded(nodes, old_incarnations); !obeyed) return obeyed;
  if (auto told = callers.empty() ? Result<>() : reload_answering(callers); !told) return told;
  const auto is_new = [&](const Result<NodeReport>& report) -> Result<> {
    if (!report) return fail(report.error());
    const auto is_its = [&](const auto& old) { return *old == report->incarnation; };
    return std::ranges::any_of(old_incarnations, is_its) ? fail("has not stopped") : Result<>();
  };
  const auto is_back = [&](const Result<NodeReport>& report) {
    return is_new(report).and_then([&] { return is_draining(*report) ? Result<>() : is_healthy(report); });
  };
  return await(nodes, kRecoveryLimit, is_back).map([&] {
    const auto back = std::chrono::steady_clock::now();
    rested_at_ = back + kRestBetweenRestarts;
    if (!only(nodes, Role::kShield).empty()) {
      // A shield cannot pass on a file that was not exported.
      if (auto supplied = supply_joined_edges(cluster_.with_role(Role::kOrigin)); !supplied)
        warn("Joined edges may keep an older cluster.toml until `tidewave reload`: {}.",
             supplied.error().message);
    }
    for (const NodeConfig* origin : only(nodes, Role::kOrigin)) {
      await_whole_segments(*origin);
      await_uploads_begun_before(back);
    }
  });
}

// An autoscaler takes joined edges away at any time, and a large fleet's restart lasts many minutes. Those
// that have gone count in `roll` as if they had been gone at its start.
Result<> Orders::restart_remaining(NodeList round, Roll& roll) {
  NodeList joined = round;
  std::erase_if(joined, [](const NodeConfig* node) { return !node->joined_cell; });
  const Roll now = call_roll(joined);
  for (const NodeConfig* edge : joined) {
    if (std::ranges::count(now.answering, edge) > 0) continue;
    std::erase(round, edge);
    std::erase(roll.answering, edge);
  }
  std::ranges::copy(now.silent, std::back_inserter(roll.silent));
  return round.empty() ? Result<>() : restart_together(round);
}

// One that the others can do without goes first. Half way through an upgrade that is the one that is stuck.
Result<> Orders::restart_an_origin(NodeList& waiting) {
  const NodeList origins = cluster_.with_role(Role::kOrigin);
  const auto now = reports(origins);
  auto next = std::ranges::find_if(waiting, [&](const NodeConfig* origin) {
    return can_restart_origin(origins, now, *origin).has_value();
  });
  if (next == waiting.end()) next = waiting.begin();
  const NodeConfig* origin = *next;
  waiting.erase(next);
  return await_other_origins(*origin, can_restart_origin).and_then([&] {
    if (restart_pauses_publishing(origins, reports(origins), *origin))
      warn("Publishing will pause until {} is back, as another origin is set aside.", origin->name);
    return restart_together({origin});
  });
}

// The origin or shield, if any, that does not yet listen where a restarted node would call it.
Result<const NodeConfig*> Orders::find_moved(const NodeList& restarting) {
  NodeList called = cluster_.all();
  std::erase_if(called, [](const NodeConfig* node) { return faces_viewers(node->role); });
  const NodeList moved = moved_among(called);
  if (moved.empty()) return nullptr;
  if (moved.size() > 1) {
    return fail(
        "nothing was restarted, as {} have new ports in cluster.toml, and the stream would stop: change one "
        "at a time, or stop every node and start them again",
        names_of(moved));
  }
  if (std::ranges::count(restarting, moved.front()) > 0) return moved.front();
  return fail(
      "nothing was restarted, as {0} has a new port in cluster.toml: run `tidewave restart {0}` first",
      moved.front()->name);
}

Result<> Orders::restart_moved(const NodeConfig& node) {
  const bool is_origin = node.role == Role::kOrigin;
  NodeList callers = cluster_.all();
  std::erase_if(callers, [&](const NodeConfig* other) {
    return other == &node || (is_origin ? faces_viewers(other->role) : other->role == Role::kOrigin);
  });
  return (is_origin ? await_other_origins(node, can_restart_origin) : Result<>()).and_then([&] {
    return restart_together({&node}, running(callers));
  });
}

// Origins go last, so that a program that does not start is found on a node that matters less.
Result<> Orders::restart_in_turn(const NodeList& nodes) {
  Roll roll = call_roll(nodes);
  if (roll.answering.empty()) return fail("none of these nodes answers, so none was restarted");
  const NodeList unlike =
      those_that(cluster_.all(), [](const NodeReport& report) { return !can_run_beside(report); });
  // Those that an upgrade has left behind are shut out already, and only gain by a restart.
  if (only(unlike, Role::kOrigin).size() > 1) {
    if (!those_that(unlike, [](const NodeReport& report) { return report.level > kLevel; }).empty()) {
      return fail(
          "nothing was restarted, as version {} speaks no level above {}, and the cluster's has been "
          "raised: install the newer program again",
          kVersion, kLevel);
    }
    return fail(
        "nothing was restarted, as version {} cannot run beside that of {}: stop every node, and then start "
        "them all",
        kVersion, names_of(unlike));
  }
  // The other origins cannot start without it. Unless they run already, no other node would get ready.
  const auto works = [](const NodeReport& report) {
    return can_run_beside(report) && report.waiting_for.empty();
  };
  if (const NodeList odd = only(unlike, Role::kOrigin);
      !odd.empty() && roll.answering != odd &&
      those_that(cluster_.with_role(Role::kOrigin), works).size() < 2) {
    return fail(
        "nothing was restarted, as version {0} cannot run beside that of {1}: install it there, and run "
        "`tidewave restart {1}` first",
        kVersion, names_of(odd));
  }
  if (auto called = config::check_listen_addresses(cluster_, roll.answering); !called)
    return fail("nothing was restarted. {}", called.error().message);
  const auto moved = find_moved(roll.answering);
  if (!moved) return fail(moved.error());
  if (std::ranges::any_of(roll.answering,
                          [](const NodeConfig* node) { return node->joined_cell.has_value(); })) {
    if (auto supplied = supply_joined_edges(cluster_.with_role(Role::kOrigin)); !supplied)
      return fail("nothing was restarted, as joined edges might not start again: {}",
                  supplied.error().message);
  }
  if (auto read = can_take_over_settings(*this, cluster_); !read)
    return fail("nothing was restarted, as version {} cannot read the settings in force: {}", kVersion,
                read.error().message);
  if (auto fixed = fix_first_level(*this, cluster_); !fixed)
    return fail("nothing was restarted, as the cluster's level could not be committed: {}",
                fixed.error().message);
  NodeList rest = roll.answering;
  if (std::erase(rest, *moved) > 0) {
    if (auto back = restart_moved(**moved); !back)
      return fail("restarted no further: {}", back.error().message);
  }
  const auto rounds = restart_rounds(rest);
  NodeList origins = only(rest, Role::kOrigin);
  for (std::size_t round = 0; round < rounds.size() || !origins.empty(); ++round) {
    std::this_thread::sleep_until(rested_at_);
    const auto back =
        round < rounds.size() ? restart_remaining(rounds[round], roll) : restart_an_origin(origins);
    if (!back) return fail("restarted no further: {}", back.error().message);
  }
  say("Restarted {} of {} nodes{}.", roll.answering.size(), nodes.size(),
      roll.answering.size() < nodes.size() ? "; the others do not answer" : "");
  if (roll.silent.empty()) return {};
  return fail("{} may still be running the old program: restart it once it answers", names_of(roll.silent));
}

}  // namespace tidewave::ops
