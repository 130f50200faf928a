#include "origin/publish/releaser.h"

#include <algorithm>

#include "timeline/release.h"

namespace tidewave::origin {
namespace {

constexpr Duration kTick = 20ms;
// Near sites have all vouched by then, so that one entry serves them all.
constexpr Duration kSoonest = 200ms;
// Relays speak twenty times a second, but a full link holds them up.
constexpr Duration kLongestSilence = 1s;

}  // namespace

void Releaser::follow() {
  const Instant now = scheduler_.now();
  commits_.push_back({log_.position(), now});
  while (commits_.size() > 1 && commits_[1].at <= now - Settings::kLongestHold) commits_.pop_front();
  if (!std::exchange(is_ticking_, true)) tick_ = scheduler_.after(soonest(), [this] { tick(); });
}

void Releaser::hear(const std::string& site, Position through) {
  Site& known = sites_[site];
  known = {std::max(known.ready, std::min(through, log_.position())), scheduler_.now()};
}

void Releaser::tick() {
  is_ticking_ = timeline::has_unreleased(log_.state());
  if (!is_ticking_) return;
  tick_ = scheduler_.after(kTick, [this] { tick(); });
  if (is_unanswered_) return;
  timeline::Release change = due(scheduler_.now());
  if (!replica_.leads()) limit_to_lifting_holds(change);
  if (!timeline::releases_any(log_.state(), change)) return;
  is_unanswered_ = true;
  replica_.submit(ingest::Fact{.what = std::move(change)},
                  [this](const Result<ingest::Verdict>&) { is_unanswered_ = false; });
}

timeline::Release Releaser::due(Instant now) {
  std::erase_if(sites_, [&](const auto& site) { return site.second.heard_at < now - kLongestSilence; });
  timeline::Release change{.through = committed_by(now - soonest())};
  const Position overdue = committed_by(now - settings_.release_within);
  for (const auto& [name, site] : sites_) {
    const Position through = std::max(site.ready, overdue);
    if (through < change.through) change.held[name] = through;
  }
  return change;
}

// The leader may be cut off from the shields. So may this origin, so it speaks only for sites that it hears.
void Releaser::limit_to_lifting_holds(timeline::Release& change) const {
  const timeline::Release& released = log_.state().released();
  for (const auto& [site, position] : released.held) {
    if (!sites_.contains(site)) change.held[site] = 0;
  }
  change.through = std::min(change.through, released.through);
}

Duration Releaser::soonest() const {
  return std::min(kSoonest, settings_.release_within);
}

Position Releaser::committed_by(Instant time) const {
  const auto later = std::ranges::upper_bound(commits_, time, {}, &Commit::at);
  return later == commits_.begin() ? 0 : std::prev(later)->position;
}

}  // namespace tidewave::origin
