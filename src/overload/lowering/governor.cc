#include "overload/lowering/governor.h"

#include <algorithm>
#include <set>
#include <utility>

#include "overload/tuning.h"

namespace tidewave::overload {
namespace {

// A site is also lowered when one edge in this many is short of capacity, or has late fills.
constexpr unsigned kQuorumOneIn = 3;
// And when most of its viewers are late, if they are at least so many.
constexpr unsigned kFewestLateViewers = 4;

// The watched bandwidths.
using Ladder = std::set<std::uint64_t>;

// One rung up. Renditions of different channels that lie close together count as one rung.
std::uint64_t raise(const Ladder& ladder, std::uint64_t ceiling) {
  const auto next = ladder.upper_bound(ceiling + ceiling / 4);
  return next == ladder.end() || std::next(next) == ladder.end() ? 0 : *next;
}

}  // namespace

void Governor::hear(const Report& report, Instant now) {
  Site& site = sites_[report.site];
  Heard& heard = site.edges[report.edge];
  heard = {report, now, report.is_short ? now : heard.short_at};
}

void Governor::follow(const Ceilings& in_force, Instant now) {
  for (const auto& [name, ceiling] : in_force) sites_.try_emplace(name);
  // A pause of this process is no calm.
  const Duration elapsed = std::min(now - std::exchange(followed_at_, now), kLongestSilence);
  for (auto& [name, site] : sites_) {
    std::erase_if(site.edges, [&](const auto& edge) { return now - edge.second.at > kReaction; });
    (site.edges.empty() ? site.silent_for : site.calm_for) += elapsed;
    if (!site.edges.empty()) site.silent_for = {};
    const auto current = in_force.find(name);
    observe(site, current == in_force.end() ? 0 : current->second, now);
    const auto is_short = [&](const auto& edge) { return edge.second.short_at > now - kReaction / 2; };
    if (is_strained(site, now) || std::ranges::any_of(site.edges, is_short)) site.calm_for = {};
  }
}

void Governor::forget_silence() {
  for (auto& [name, site] : sites_) site.silent_for = {};
}

Ceilings Governor::changes(const Ceilings& in_force, Instant now) {
  // The silence that an origin met while it could change nothing may have been its own.
  if (std::exchange(asked_at_, now) + kReaction < now) forget_silence();
  follow(in_force, now);
  Ceilings changes;
  for (const auto& [name, site] : sites_) {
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
  std::uint64_t late_viewers = 0;
  std::uint64_t viewers = 0;
  bool any_starves = false;
  for (const auto& [name, heard] : site.edges) {
    if (heard.report.strained && now - heard.at < 4 * kRecent) ++(heard.report.late_fills ? late : strained);
    const bool is_short = heard.short_at > now - kReaction / 2;
    any_short |= is_short;
    short_or_delayed += is_short || (heard.report.is_delayed && now - heard.at < 2 * kRecent) ? 1 : 0;
    edges = std::max(edges, heard.report.site_edges);
    if (now - heard.at >= 4 * kRecent) continue;
    late_viewers += heard.report.few_late.viewers;
    any_starves |= heard.report.few_late.any_starves;
    viewers = std::max(viewers, heard.report.site_viewers);
  }
  if (any_starves && late_viewers >= kFewestLateViewers && 2 * late_viewers > viewers) return true;
  // When many fall short together, the others have most likely not noticed yet, and their room is not real.
  if (any_short && short_or_delayed >= std::max(2U, edges / kQuorumOneIn)) return true;
  // An edge that is short of processor time also finds its own fills late. A full link above shows on two.
  if (late >= std::max({1U, std::min(2U, edges), edges / kQuorumOneIn})) return true;
  // Its viewers have nowhere to go, however many other edges are well.
  return strained > 0;
}

void Governor::observe(Site& site, std::uint64_t in_force, Instant now) {
  if (site.seen && in_force == site.ceiling) return;
  const bool raised = site.ceiling != 0 && (in_force == 0 || in_force > site.ceiling);
  const bool raise_failed = !raised && site.before_raise != 0 && now - site.changed_at < kCooldown;
  if (raise_failed) {
    site.backoff = std::min(2 * site.backoff, 16 * kCooldown);
    site.failed = site.ceiling;
  } else if (raised ? site.failed == site.ceiling : site.ceiling == 0) {
    site.backoff = kCooldown;
    site.failed.reset();
  }
  site.before_raise = raised ? site.ceiling : 0;
  site.ceiling = in_force;
  site.changed_at = now;
  site.calm_for = {};
  site.seen = true;
}

std::uint64_t Governor::wanted(const Site& site, Instant now) {
  Ladder ladder;
  for (const auto& [name, heard] : site.edges) {
    for (const Rung& rung : heard.report.ladder) {
      if (rung.bandwidth != 0) ladder.insert(rung.bandwidth);
    }
  }

  // The edges that have been short say what fits. Those whose fills are late cannot.
  std::optional<std::uint64_t> fits;
  for (const auto& [name, heard] : site.edges) {
    const Report& report = heard.report;
    if (ladder.size() < 2 || (report.ceiling == 0 && !report.strained)) continue;
    const std::uint64_t said = std::max(*ladder.begin(), report.late_fills ? 0 : report.ceiling);
    fits = std::min(said, fits.value_or(said));
  }

  if (is_strained(site, now)) {
    if (ladder.size() < 2) return site.ceiling;
    const std::uint64_t cut = std::min(fits.value_or(*ladder.begin()), *std::next(ladder.rbegin()));
    if (site.ceiling == 0 || cut < site.ceiling) return cut;
    return now - site.changed_at < kSettling ? site.ceiling : std::min(site.ceiling, *ladder.begin());
  }
  if (site.ceiling == 0 || site.silent_for >= kCooldown) return 0;
  if (site.edges.empty()) return site.ceiling;
  const auto has_failed = [&](std::uint64_t ceiling) {
    const bool holds_now = site.failed && *site.failed != 0 && site.ceiling >= *site.failed;
    return site.failed && !holds_now && (ceiling == 0 || (*site.failed != 0 && ceiling >= *site.failed));
  };
  if (fits && *fits <= site.ceiling) return site.ceiling;
  const std::uint64_t raised = !fits ? raise(ladder, site.ceiling) : *fits < *ladder.rbegin() ? *fits : 0;
  // A cut goes deeper than the loss only until the players' buffers are full again.
  const Duration after_cut = fits ? kLongestSilence : kCooldown;
  const Duration needed = has_failed(raised) ? site.backoff : site.before_raise != 0 ? kSettling : after_cut;
  return site.calm_for < needed ? site.ceiling : raised;
}

}  // namespace tidewave::overload
