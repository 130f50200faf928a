#include "origin/publish/ceiling_keeper.h"

#include <algorithm>

#include "base/log.h"

namespace tidewave::origin {
namespace {

// How long a follower leaves a change to the leader.
constexpr Duration kWaitToLower = 200ms;
constexpr Duration kWaitToRaise = 3s;

}  // namespace

void CeilingKeeper::hear(std::span<const overload::Report> reports) {
  for (const overload::Report& report : reports) governor_.hear(report, scheduler_.now());
  // Several edges that are only short or delayed can lower a site too.
  const auto is_urgent = [](const overload::Report& one) {
    return one.strained || one.is_short || one.is_delayed || one.few_late.any_starves;
  };
  if (std::ranges::any_of(reports, is_urgent)) urgent_look_.trigger();
}

void CeilingKeeper::tick() {
  tick_ = scheduler_.after(500ms, [this] { tick(); });
  submit_changes();
}

void CeilingKeeper::submit_changes() {
  overload::Ceilings in_force;
  for (const auto& [site, ceiling] : log_.state().ceilings()) {
    if (timeline::asn_of_key(site) == 0) in_force[site] = ceiling.automatic;
  }
  // The shield that it does not hear may be the only one that hears a site.
  if (!shields_.hears_all(scheduler_.now())) governor_.forget_silence();
  if (!unanswered_.empty() && !replica_.in_touch()) return governor_.follow(in_force, scheduler_.now());
  overload::Ceilings changes = governor_.changes(in_force, scheduler_.now());
  std::erase_if(changes, [this](const auto& change) { return unanswered_.contains(change.first); });
  const overload::Ceilings overdue = left_undone(changes, in_force);
  for (const auto& [site, bandwidth] : replica_.leads() ? changes : overdue) {
    log::info("changing a site's ceiling", {{"site", site}, {"bandwidth", bandwidth}});
    wishes_.erase(site);
    unanswered_.insert(site);
    replica_.submit(ingest::IngestRequest{.what = timeline::SetCeiling{.site = site, .bandwidth = bandwidth}},
                    [this, site = site](const Result<ingest::IngestResult>&) { unanswered_.erase(site); });
  }
}

overload::Ceilings CeilingKeeper::left_undone(const overload::Ceilings& changes,
                                              const overload::Ceilings& in_force) {
  const Instant now = scheduler_.now();
  std::erase_if(wishes_, [&](const auto& wish) {
    const auto change = changes.find(wish.first);
    return change == changes.end() || change->second != wish.second.bandwidth;
  });
  overload::Ceilings overdue;
  // What it sees in force may be out of date, and a change would reach the others late.
  if (changes.empty() || !replica_.in_touch()) {
    wishes_.clear();
    return overdue;
  }
  for (const auto& [site, bandwidth] : changes) {
    const auto current = in_force.find(site);
    const std::uint64_t before = current == in_force.end() ? 0 : current->second;
    const bool lowers = bandwidth != 0 && (before == 0 || bandwidth < before);
    const auto [wish, is_new] = wishes_.try_emplace(site, Wish{bandwidth, now});
    if (is_new && lowers && !replica_.leads())
      second_look_ = scheduler_.after(kWaitToLower, [this] { submit_changes(); });
    const Duration waited = now - wish->second.since;
    if (lowers ? waited >= kWaitToLower : waited >= kWaitToRaise && shields_.hears_enough(now))
      overdue[site] = bandwidth;
  }
  return overdue;
}

}  // namespace tidewave::origin
