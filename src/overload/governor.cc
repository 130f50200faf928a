#include "overload/governor.h"

#include <algorithm>

#include "overload/tuning.h"

namespace tidewave::overload {
namespace {

// Viewers by bandwidth.
using Ladder = std::map<std::uint64_t, double>;

double load_under(const Ladder& ladder, std::uint64_t ceiling) {
  double load = 0;
  for (const auto& [bandwidth, viewers] : ladder) {
    load += viewers * static_cast<double>(ceiling == 0 ? bandwidth : std::min(bandwidth, ceiling));
  }
  return load;
}

std::uint64_t cut(const Ladder& ladder, std::uint64_t ceiling) {
  if (ladder.size() < 2) return ceiling;
  const double affordable = load_under(ladder, ceiling) * kLoadAfterCut;
  std::uint64_t lowered = ladder.begin()->first;
  for (const auto& [bandwidth, viewers] : ladder) {
    if (load_under(ladder, bandwidth) <= affordable) lowered = bandwidth;
  }
  return ceiling == 0 ? lowered : std::min(lowered, ceiling);
}

// One rung up. Renditions of different channels that lie close together count as one rung.
std::uint64_t raise(const Ladder& ladder, std::uint64_t ceiling) {
  const auto next = ladder.upper_bound(ceiling + ceiling / 4);
  return next == ladder.end() || std::next(next) == ladder.end() ? 0 : next->first;
}

}  // namespace

void Governor::hear(const Report& report, Instant now) {
  Site& site = sites_[report.site];
  Heard& heard = site.edges[report.edge];
  heard = {report, now, report.is_short ? now : heard.short_at};
}

Ceilings Governor::changes(const Ceilings& in_force, Instant now) {
  for (const auto& [name, ceiling] : in_force) sites_.try_emplace(name);

  Ceilings changes;
  for (auto& [name, site] : sites_) {
    std::erase_if(site.edges, [&](const auto& edge) { return now - edge.second.at > kReaction; });
    const auto current = in_force.find(name);
    if (is_strained(site, now)) site.strained_at = now;
    observe(site, current == in_force.end() ? 0 : current->second, now);
    if (const std::uint64_t ceiling = wanted(site, now); ceiling != site.ceiling) changes[name] = ceiling;
  }
  return changes;
}

bool Governor::is_strained(const Site& site, Instant now) {
  std::uint32_t strained = 0;
  std::uint32_t late = 0;
  bool any_short = false;
  std::uint32_t short_or_delayed = 0;
  std::uint32_t edges = 0;
  for (const auto& [name, heard] : site.edges) {
    if (heard.report.strained && now - heard.at < 4 * kRecent) ++(heard.report.late_fills ? late : strained);
    const bool is_short = heard.short_at > now - kReaction / 2;
    any_short |= is_short;
    short_or_delayed += is_short || (heard.report.is_delayed && now - heard.at < 2 * kRecent) ? 1 : 0;
    edges = std::max(edges, heard.report.site_edges);
  }
  // When many fall short together, the others have most likely not noticed yet, and their room is not real.
  if (any_short && short_or_delayed >= std::max(2U, edges / kQuorumOneIn)) return true;
  // An edge that is short of processor time also finds its own fills late. A full link above shows on two.
  if (late >= std::min(2U, edges)) strained += late;
  return strained >= (edges < kQuorumOneIn * kQuorumOneIn ? 1 : edges / kQuorumOneIn);
}

void Governor::observe(Site& site, std::uint64_t in_force, Instant now) {
  if (site.seen && in_force == site.ceiling) return;
  const bool raised = site.ceiling != 0 && (in_force == 0 || in_force > site.ceiling);
  const bool raise_failed = !raised && site.before_raise != 0 && now - site.changed_at < kPatience;
  if (raise_failed) {
    site.patience = std::min(2 * site.patience, 16 * kPatience);
  } else if (!raised) {
    site.patience = kPatience;
  }
  site.before_raise = raised ? site.ceiling : 0;
  site.ceiling = in_force;
  site.changed_at = now;
  site.seen = true;
}

std::uint64_t Governor::wanted(const Site& site, Instant now) {
  Ladder ladder;
  for (const auto& [name, heard] : site.edges) {
    for (const Rung& rung : heard.report.ladder) {
      if (rung.bandwidth != 0) ladder[rung.bandwidth] += rung.viewers;
    }
  }

  const Duration in_force_for = now - site.changed_at;
  const bool was_raised = site.before_raise != 0;
  if (site.strained_at == now) {
    if (was_raised && in_force_for < kPatience) return site.before_raise;
    if (site.ceiling != 0 && in_force_for < kSettling) return site.ceiling;
    return cut(ladder, site.ceiling);
  }
  if (site.ceiling == 0) return 0;
  const Duration calm_for = now - std::max(site.changed_at, site.strained_at);
  return calm_for < (was_raised ? kSettling : site.patience) ? site.ceiling : raise(ladder, site.ceiling);
}

}  // namespace tidewave::overload
