#include "origin/publish/releaser.h"

#include <algorithm>

#include "timeline/release.h"

namespace tidewave::origin {
namespace {

// While some slot is unreleased.
constexpr Duration kTick = 5ms;
// A tick looks at every site and channel, so a large cluster's come less often.
constexpr Duration kTickPerItem = 20us;
// Every node applies each release, so there are at most fifty a second, however many sites there are.
constexpr Duration kBetweenReleases = 20ms;
// Enough for two commits between origins that are 80 ms apart.
constexpr std::size_t kMostUnanswered = 8;
// How long a follower leaves a release to the leader, beyond the time that its commit takes.
constexpr Duration kLeadersTurn = 100ms;
// Relays speak twenty times a second, but a full link holds them up.
constexpr Duration kLongestSilence = 1s;

}  // namespace

void Releaser::follow() {
  const Instant now = scheduler_.now();
  commits_.push_back({log_.position(), now});
  while (commits_.size() > 1 && commits_[1].at <= now - Settings::kLongestHold) commits_.pop_front();
  if (!std::exchange(is_ticking_, true)) tick_ = scheduler_.after(0s, [this] { tick(); });
}

void Releaser::hear(const std::string& site, const cache::Ready& ready) {
  Site& known = sites_[site];
  known.ready.add(ready, log_.state());
  known.ready.limit_to(log_.position());
  known.heard_at = scheduler_.now();
}

void Releaser::tick() {
  is_ticking_ = timeline::has_unreleased(log_.state());
  if (is_ticking_)
    tick_ = scheduler_.after(replica_.leads() ? act_as_leader() : act_as_follower(), [this] { tick(); });
}

// It does not wait for its last release to commit, which would double the delay between distant origins.
Duration Releaser::act_as_leader() {
  if (unanswered_.size() >= kMostUnanswered) return kBetweenReleases;
  timeline::Releases expected = log_.state().released();
  for (const timeline::Release& change : unanswered_) {
    if (auto after = timeline::merged(expected, change)) expected = *std::move(after);
  }
  const timeline::Release change = due(expected);
  if (!timeline::releases_any(log_.state(), expected, change)) {
    const auto items = std::ssize(sites_) + std::ssize(log_.state().channels());
    return std::clamp<Duration>(kTickPerItem * items, kTick, kBetweenReleases);
  }
  submit(change);
  return kBetweenReleases;
}

// The leader may be cut off from the shields.
Duration Releaser::act_as_follower() {
  const timeline::State& state = log_.state();
  const auto earlier = std::exchange(left_to_leader_, due(state.released()));
  if (earlier && unanswered_.empty() && timeline::releases_any(state, state.released(), *earlier))
    submit(*left_to_leader_);
  if (!timeline::releases_any(state, state.released(), *left_to_leader_)) return kBetweenReleases;
  return kLeadersTurn + 3 * replica_.least_commit_time();
}

// A follower may be the one that is cut off, so it speaks only for the sites that it hears.
timeline::Release Releaser::due(const timeline::Releases& expected) {
  const Instant now = scheduler_.now();
  erase_if(sites_, [&](const auto& site) { return site.second.heard_at < now - kLongestSilence; });
  const timeline::Releases& committed = log_.state().released();
  const Position overdue = committed_by(now - settings_.release_within);
  timeline::Release change{.through = replica_.leads() ? std::max(due_to_unheard_sites(), overdue)
                                                       : committed.through};
  std::vector<Position> positions(committed.sites.size(), replica_.leads() ? change.through : 0);
  std::map<std::pair<std::string_view, Position>, std::vector<timeline::SiteNumber>> channels;
  for (const auto& [name, site] : sites_) {
    const Position through = std::max(site.ready.through, overdue);
    const auto numbered = committed.numbers->find(name);
    if (numbered == committed.numbers->end()) {
      if (through < change.through) change.held[name] = through;
      continue;
    }
    const timeline::Site so_far = expected.site(numbered->second);
    positions[so_far.number] = through > so_far.released ? through : 0;
    for (const auto& [channel, position] : site.ready.ahead) {
      if (position > std::max(through, so_far.released_on(channel)))
        channels[{channel, position}].push_back(so_far.number);
    }
  }
  change.lags = timeline::pack_lags(change.through, positions);
  for (auto& [what, sites] : channels) {
    std::ranges::sort(sites);
    change.channels.push_back({std::string(what.first), what.second, std::move(sites)});
  }
  return change;
}

// They share the entry of the first site that is ready. Between distant origins one of their own would hold
// up the uploads behind it for a round trip, so it waits for about as long as a site needs.
Position Releaser::due_to_unheard_sites() const {
  Position through = committed_by(scheduler_.now() - 3 * replica_.least_commit_time());
  for (const auto& [name, site] : sites_) through = std::max(through, site.ready.through);
  return through;
}

void Releaser::submit(const timeline::Release& change) {
  replica_.submit(ingest::IngestRequest{.what = change},
                  [this, place = unanswered_.insert(unanswered_.end(), change)](
                      const Result<ingest::IngestResult>&) { unanswered_.erase(place); });
}

Position Releaser::committed_by(Instant time) const {
  const auto later = std::ranges::upper_bound(commits_, time, {}, &Commit::at);
  return later == commits_.begin() ? 0 : std::prev(later)->position;
}

}  // namespace tidewave::origin
