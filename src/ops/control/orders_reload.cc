// Has running nodes take the cluster.toml and the keys that are in their folders.
#include <algorithm>
#include <map>
#include <set>

#include "config/folder.h"
#include "config/secrets.h"
#include "ops/control/editions.h"
#include "ops/control/orders.h"
#include "ops/progress.h"
#include "ops/status/fleet_status.h"

namespace tidewave::ops {
namespace {

using config::NodeConfig;
using config::Role;

constexpr std::size_t kLargestFileInAnOrder = 48 << 10;

}  // namespace

// Only such a node itself would refuse the file. The others would call a port that is not open.
Result<> Orders::none_has_moved(const NodeList& nodes) {
  const NodeList moved = moved_among(nodes);
  if (moved.empty()) return {};
  return fail(
      "no node was reloaded, as a reload cannot change the port of {}; use `tidewave restart`, or put it "
      "back",
      names_of(moved));
}

Result<> Orders::reload_answering(const NodeList& nodes, const std::function<void()>& before_edges) {
  NodeList asked;
  AdminClient::Replies replies;
  for (const Role role : config::kRoles) {
    if (role == Role::kEdge && before_edges) before_edges();
    const NodeList tier = only(nodes, role);
    asked.insert(asked.end(), tier.begin(), tier.end());
    auto revisions = client_->order(tier, {"reload", {{"revision", cluster_.revision}}}, kOrderTimeout);
    const std::string keys = keys_revision(cluster_, role);
    std::vector<Result<NodeReport>> afterwards;
    // A joined edge may have asked before its shield heard of the new files. It then gets them by itself.
    std::ignore = keep_trying(kReportTimeout, [&]() -> Result<> {
      afterwards = reports(faces_viewers(role) ? tier : NodeList());
      Result<> outcome;
      for (std::size_t i = 0; i < afterwards.size(); ++i) {
        if (!tier[i]->joined_cell || !revisions[i] || !afterwards[i]) continue;
        revisions[i] = afterwards[i]->revision;
        if (*revisions[i] != cluster_.revision || has_other_keys(*afterwards[i], keys))
          outcome = fail("it has other files");
      }
      return outcome;
    });
    for (std::size_t i = 0; i < tier.size(); ++i) {
      auto& revision = replies.emplace_back(std::move(revisions[i]));
      if (revision && *revision != cluster_.revision)
        revision = fail("reloaded a cluster.toml that differs from this one; copy this one there");
      if (!revision || afterwards.empty()) continue;
      if (!afterwards[i])
        revision = fail(afterwards[i].error());
      else if (has_other_keys(*afterwards[i], keys))
        revision = fail("reloaded session or entry keys that differ from this folder's; copy them there");
    }
  }
  return all_succeeded(asked, replies);
}

void Orders::name_waiting_settings(const NodeList& origins) {
  std::set<std::string> lines;
  for (const auto& report : reports(origins)) {
    for (const Problem& problem : report.value_or(NodeReport()).status.problems) {
      if (problem.text.find(kWaitsForNextEvent) != std::string::npos) lines.insert(problem.text);
    }
  }
  for (const std::string& line : lines) say("{}.", line);
}

Result<> Orders::can_reload(const NodeList& nodes) {
  NodeList asked;
  NodeList joined;
  for (const NodeConfig* node : nodes) (node->joined_cell ? joined : asked).push_back(node);
  auto objections = client_->order(asked, {"check-reload"}, kTrialTimeout);
  if (cluster_.text.size() <= kLargestFileInAnOrder) {
    const Command check{"check-reload", {{"file", std::string(cluster_.text.view())}}};
    std::ranges::move(client_->order(joined, check, kTrialTimeout), std::back_inserter(objections));
    asked.insert(asked.end(), joined.begin(), joined.end());
  }
  return none_objects(asked, std::move(objections));
}

Result<> Orders::can_apply(NodeList nodes) {
  std::map<std::pair<std::string, Level>, NodeList> other_programs;
  const auto answers = reports(nodes);
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    if (answers[i] && !runs_this_program(*answers[i]))
      other_programs[{answers[i]->version, answers[i]->newest_level}].push_back(nodes[i]);
  }
  if (cluster_.text.size() > kLargestFileInAnOrder) nodes = only(nodes, Role::kOrigin);
  const Command check{"check-reload", {{"file", std::string(cluster_.text.view())}, {"apply", ""}}};
  const auto verdicts = client_->order(nodes, check, kTrialTimeout);
  if (auto agreed = none_objects(nodes, verdicts); !agreed) return agreed;
  std::set<const NodeConfig*> have_read_it;
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    if (verdicts[i]) have_read_it.insert(nodes[i]);
  }
  for (const auto& [program, users] : other_programs) {
    if (std::ranges::any_of(users, [&](const NodeConfig* node) { return have_read_it.contains(node); }))
      continue;
    return fail(
        "version {} on {} could not be asked whether it can read this file; run `tidewave restart` first",
        program.first, names_of(users));
  }
  return {};
}

// One that gives no verdict must not keep new keys from all the others.
Result<> Orders::none_objects(const NodeList& asked, AdminClient::Replies objections) {
  for (auto& objection : objections) {
    const std::string reason = objection.value_or("");
    objection = reason.empty() ? Result<std::string>() : fail("{}", reason);
  }
  return all_succeeded(asked, objections);
}

Result<> Orders::reload(NodeList nodes, const NodeList& excused, Refusal refusal) {
  Roll roll = call_roll(nodes);
  if (roll.answering.empty()) return fail("no node answers, so none was reloaded");
  if (auto able = none_has_moved(cluster_.all()); !able) return able;
  NodeList origins = only(roll.answering, Role::kOrigin);
  const NodeList edges = only(nodes, Role::kEdge);
  const bool has_edges = !edges.empty();
  if (has_edges && origins.empty()) origins = running(cluster_.with_role(Role::kOrigin));
  Result<> has_updated;
  if (edges == cluster_.with_role(Role::kEdge)) {
    has_updated = membership(origins).map([&](const timeline::Membership& all) {
      const NodeList joined = joined_edges(all);
      const Roll theirs = call_roll(joined);
      nodes.insert(nodes.end(), joined.begin(), joined.end());
      roll.answering.insert(roll.answering.end(), theirs.answering.begin(), theirs.answering.end());
      roll.silent.insert(roll.silent.end(), theirs.silent.begin(), theirs.silent.end());
    });
  }
  if (auto able = refusal == Refusal::kStopsAll
                      ? can_reload(roll.answering).and_then([&] { return fits_the_log(*this, cluster_); })
                      : Result<>();
      !able) {
    return fail("no node was reloaded. {}. To reload the others all the same, give --partly",
                able.error().message);
  }
  std::erase_if(roll.silent, [&](const NodeConfig* node) { return std::ranges::count(excused, node) > 0; });
  const auto supply = [&] {
    if (has_edges && has_updated) has_updated = supply_joined_edges(origins);
  };
  return reload_answering(roll.answering, supply).and_then([&]() -> Result<> {
    say("Reloaded {} of {} nodes{}.", roll.answering.size(), nodes.size(),
        roll.answering.size() < nodes.size() ? "; the others do not answer" : "");
    name_waiting_settings(only(roll.answering, Role::kOrigin));
    if (!has_updated) return fail("joined edges may have older keys: {}", has_updated.error().message);
    if (roll.silent.empty()) return {};
    return fail(
        "{} may still be running on older settings and keys: reload again once it answers, or stop it",
        names_of(roll.silent));
  });
}

Result<> Orders::try_reload(const NodeList& excused) {
  if (config::spans_machines(cluster_)) return {};
  NodeList asked = cluster_.all();
  std::erase_if(asked, [&](const NodeConfig* node) { return std::ranges::count(excused, node) > 0; });
  const auto is_behind = [&](const NodeReport& report) { return report.revision != cluster_.revision; };
  const NodeList behind = those_that(asked, is_behind);
  if (behind.empty()) return {};
  return none_has_moved(behind)
      .and_then([&] { return can_reload(behind); })
      .and_then([&] { return reload_answering(behind); })
      .map_error([](const Error& error) {
        return Error{
            fmt::format("nothing was changed, as nodes refuse cluster.toml as it is now. {}", error.message)};
      });
}

}  // namespace tidewave::ops
