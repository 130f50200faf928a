#include "ops/control/upgrade.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/level.h"
#include "config/folder.h"
#include "config/paid_channels.h"
#include "config/stored_settings.h"
#include "ops/control/editions.h"
#include "ops/progress.h"
#include "ops/status/fleet_status.h"

namespace tidewave::ops {
namespace {

constexpr Duration kLevelSpreadLimit = 10s;

struct Programs {
  Level level = 0;  // The cluster's.
  NodeList older;
  NodeList current;
  NodeList newer;
  NodeList unheard;
};

Programs ask_programs(Orders& orders, const NodeList& nodes) {
  const auto reports = orders.reports(nodes);
  Programs programs;
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    if (!reports[i]) {
      programs.unheard.push_back(nodes[i]);
      continue;
    }
    const Level newest = reports[i]->newest_level;
    (newest < kLevel   ? programs.older
     : newest > kLevel ? programs.newer
                       : programs.current)
        .push_back(nodes[i]);
    if (nodes[i]->role == config::Role::kOrigin) programs.level = std::max(programs.level, reports[i]->level);
  }
  return programs;
}

Result<> can_finish(const Programs& programs, const NodeList& left_behind) {
  NodeList needed = programs.unheard;
  std::erase_if(needed, [&](const config::NodeConfig* node) {
    return node->role != config::Role::kOrigin && std::ranges::count(left_behind, node) > 0;
  });
  std::vector<std::string> causes;
  if (!programs.older.empty()) {
    causes.push_back(
        fmt::format("The old program still runs on {}: install the new one, and run `tidewave restart`",
                    names_of(programs.older)));
  }
  if (!needed.empty()) {
    causes.push_back(fmt::format("No answer came from {}: start {}", names_of(needed),
                                 only(needed, config::Role::kOrigin).empty()
                                     ? "those nodes, or leave them behind with --without"
                                     : "those nodes"));
  }
  return causes.empty() ? Result<>() : fail("{}", fmt::join(causes, ". "));
}

Result<> order_level(Orders& orders, Level level) {
  return orders.order_an_origin({"raise-level", {{"level", std::to_string(level)}}}).map([](const auto&) {});
}

Result<> has_this_level(const Result<NodeReport>& report) {
  if (!report) return fail(report.error());
  return report->level >= kLevel ? Result<>()
                                 : fail("has not heard of it yet, and will when it reaches the others");
}

// Of those that the program before this one serves.
Result<> closes_no_channel(const std::vector<Result<NodeReport>>& origins, const config::Cluster& file,
                           const timeline::StoredSettings& stored) {
  if (has_paid_channel(channel_tables(file, stored))) {
    if (auto encrypted = check_tokens_are_encrypted(file); !encrypted) return encrypted;
  }
  for (const Result<NodeReport>& report : origins) {
    if (!report) continue;
    for (const auto& [name, channel] : report->status.channels) {
      if (auto named = check_is_named(file, name); !named) return named;
    }
  }
  return {};
}

}  // namespace

Result<> upgrade(Orders& orders, const config::Cluster& cluster, const UpgradeOptions& options) {
  const Programs programs = ask_programs(orders, cluster.all());
  if (!programs.newer.empty())
    return fail("a newer program than this one runs on {}: run this command with that",
                names_of(programs.newer));
  if (programs.level == 0) return fail("no origin says what the level is; `tidewave status` shows why");
  if (programs.level >= kLevel) {
    say("The cluster is at level {}, the newest that this program speaks.", programs.level);
    if (programs.older.empty()) return {};
    return fail("the old program cannot serve at this level, and still runs on {}", names_of(programs.older));
  }
  if (const auto able = can_finish(programs, options.left_behind); !able)
    return fail("the cluster stays at level {}. {}", programs.level, able.error().message);
  if (!options.finishes) {
    say("The cluster is at level {}, and can still go back. `tidewave upgrade --finish` raises it to level "
        "{}, "
        "for good.",
        programs.level, kLevel);
    return {};
  }
  if (auto raised = order_level(orders, kLevel); !raised)
    return fail("the level may not have risen, so run this again: {}", raised.error().message);
  say("The cluster is at level {}. Earlier programs can no longer run in it.", kLevel);
  if (const auto spread = orders.await(programs.current, kLevelSpreadLimit, has_this_level); !spread)
    warn("{}.", spread.error().message);
  return {};
}

Level level_of(Orders& orders, const config::Cluster& cluster) {
  return ask_programs(orders, cluster.with_role(config::Role::kOrigin)).level;
}

Result<> can_take_over_settings(Orders& orders, const config::Cluster& cluster) {
  bool goes_back = false;
  const auto is_other = [&](const NodeReport& report) {
    goes_back = goes_back || report.newest_level > kLevel;
    return !runs_this_program(report);
  };
  if (orders.those_that(cluster.all(), is_other).empty()) return {};
  // With no origin there is nothing to ask, and a restart may be the cure.
  const timeline::Editions editions = read_editions(orders).value_or(timeline::Editions());
  std::optional<config::Cluster> applied;
  if (editions.last && spans_machines(cluster)) {
    auto read = config::parse(cluster.file, editions.last->text.view());
    if (!read)
      return fail("{}. Apply a file without that, using the program that runs now", read.error().message);
    applied = *std::move(read);
  }
  const auto stored =
      orders.stored_settings(cluster.with_role(config::Role::kOrigin)).value_or(timeline::StoredSettings());
  if (!goes_back)
    return closes_no_channel(orders.reports(cluster.with_role(config::Role::kOrigin)),
                             applied ? *applied : cluster, stored);
  for (const auto& [name, channel] : stored.channels) {
    if (const auto read = check_says_who_may_watch(cluster, name, channel.json.view()); !read)
      return fail("channel \"{}\": {}. Change it through the API", name, read.error().message);
  }
  return {};
}

Result<> fix_first_level(Orders& orders, const config::Cluster& cluster) {
  Level lowest = kLevel;
  Level highest = kLevel;
  bool has_entry = false;
  bool is_ready = false;
  for (const Result<NodeReport>& report : orders.reports(cluster.with_role(config::Role::kOrigin))) {
    if (!report) continue;
    lowest = std::min(lowest, report->newest_level);
    highest = std::max(highest, report->newest_level);
    has_entry = has_entry || figure(report->status.figures, "position") > 0;
    is_ready = is_ready || (report->waiting_for.empty() && report->status.figures.contains("position"));
  }
  return is_ready && !has_entry && lowest < highest ? order_level(orders, lowest) : Result<>();
}

}  // namespace tidewave::ops
