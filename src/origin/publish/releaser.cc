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

// An init segment or a key, which nobody announces.
bool needs_new_files(const timeline::Track& track, timeline::Number number) {
  const auto files_at = [&](timeline::Number at) {
    std::vector<Digest> files;
    if (track.has(at) && track.at(at).decoding)
      track.at(at).decoding->for_each_object(
          [&](const timeline::Object& file) { files.push_back(file.digest); });
    return files;
  };
  return files_at(number) != files_at(number - 1);
}

}  // namespace

void Releaser::follow() {
  const Instant now = scheduler_.now();
  const timeline::State before = std::exchange(followed_, log_.state());
  Commit& commit = commits_.emplace_back(Commit{log_.position(), now});
  if (uses_foresight() && replica_.leads() && before.position() + 1 == commit.position)
    commit.slots = new_slots(before, followed_);
  while (commits_.size() > 1 && commits_[1].at <= now - Settings::kLongestHold) commits_.pop_front();
  while (!proposals_.empty() && proposals_.front().position <= log_.position()) proposals_.pop_front();
  start_ticking();
}

void Releaser::hear(const std::string& site, const cache::Ready& ready) {
  Site& known = sites_[site];
  known.ready.add(ready, log_.state());
  known.ready.limit_to(log_.position());
  known.heard_at = scheduler_.now();
}

// A release looks at every site, so where entries follow each other closely, many sites wait for a later one.
std::optional<timeline::Release> Releaser::release_with(const timeline::State& before,
                                                        const timeline::State& draft) {
  if (!uses_foresight()) return std::nullopt;
  const Instant now = scheduler_.now();
  const Position position = before.position() + 1;
  while (!proposals_.empty() && proposals_.back().position >= position) proposals_.pop_back();
  proposals_.push_back({position, now, new_slots(before, draft)});
  proposed_ = draft;
  if (proposals_.back().slots->empty()) return std::nullopt;
  start_ticking();
  if (now < next_ride_) return std::nullopt;
  next_ride_ = now + std::min<Duration>(kTickPerItem * std::ssize(sites_), kBetweenReleases);
  timeline::Release change = due(draft.released(), draft.released());
  if (change.through < position) return std::nullopt;
  proposed_ = draft.preview(draft.clock(), {"", change}).value_or(draft);
  return change;
}

// Those that await a release.
Releaser::NewSlots Releaser::new_slots(const timeline::State& before, const timeline::State& after) const {
  const Instant now = scheduler_.now();
  NewSlots slots;
  for (std::size_t nth = 0; const auto& [name, channel] : after.channels()) {
    const bool is_same = nth < before.channels().size() && before.channels().nth(nth)->second == channel;
    ++nth;
    if (is_same || !channel->newest().policy.awaits_release) continue;
    for (timeline::TrackId id = 0; const auto& track : channel->newest().tracks) {
      for (timeline::Number number = track->next - 1;
           track->has(number) && track->at(number).position > before.position(); --number) {
        const timeline::Slot& slot = track->at(number);
        NewSlot& added = slots.emplace_back(NewSlot{cache::mask_of(name)});
        if (slot.kind == timeline::Slot::Kind::kSegment && !needs_new_files(*track, number))
          added.serials = announcer_.serials_of(name, id, slot.object.digest, now);
      }
      ++id;
    }
  }
  return slots;
}

bool Releaser::has_all(const cache::Foresight& site, const NewSlots& slots) {
  const auto has = [&](const NewSlot& slot) {
    for (std::size_t origin = 0; origin < site.fetched.size(); ++origin) {
      if (slot.serials[origin] != 0 && site.fetched[origin].has(slot.serials[origin])) return true;
    }
    return (slot.channel & site.watched) == 0;
  };
  return std::ranges::all_of(slots, has);
}

// A site is also ready for the entries that follow, as long as they add only what it has.
Position Releaser::foreseen(const cache::Foresight& site, Position through,
                            const std::deque<Commit>& entries) {
  if (site.watched == 0) return through;
  for (auto next = std::ranges::upper_bound(entries, through, {}, &Commit::position);
       next != entries.end() && next->position == through + 1 && next->slots && has_all(site, *next->slots);
       ++next)
    ++through;
  return through;
}

void Releaser::start_ticking() {
  if (!std::exchange(is_ticking_, true)) tick_ = scheduler_.after(0s, [this] { tick(); });
}

void Releaser::tick() {
  if (!replica_.leads()) proposals_.clear();
  is_ticking_ = timeline::has_unreleased(newest());
  if (is_ticking_)
    tick_ = scheduler_.after(replica_.leads() ? act_as_leader() : act_as_follower(), [this] { tick(); });
}

// It does not wait for its last release to commit, which would double the delay between distant origins.
Duration Releaser::act_as_leader() {
  if (unanswered_.size() >= kMostUnanswered) return kBetweenReleases;
  timeline::Releases expected = newest().released();
  for (const timeline::Release& change : unanswered_) {
    if (auto after = timeline::merged(expected, change)) expected = *std::move(after);
  }
  const timeline::Release change = due(log_.state().released(), expected);
  if (!timeline::releases_any(newest(), expected, change)) {
    const auto items = std::ssize(sites_) + std::ssize(log_.state().channels());
    return std::clamp<Duration>(kTickPerItem * items, kTick, kBetweenReleases);
  }
  submit(change);
  return kBetweenReleases;
}

// The leader may be cut off from the shields.
Duration Releaser::act_as_follower() {
  const timeline::State& state = log_.state();
  const auto earlier = std::exchange(left_to_leader_, due(state.released(), state.released()));
  if (earlier && unanswered_.empty() && timeline::releases_any(state, state.released(), *earlier))
    submit(*left_to_leader_);
  if (!timeline::releases_any(state, state.released(), *left_to_leader_)) return kBetweenReleases;
  return kLeadersTurn + 3 * replica_.least_commit_time();
}

// A follower may be the one that is cut off, so it speaks only for the sites that it hears.
timeline::Release Releaser::due(const timeline::Releases& numbered, const timeline::Releases& expected) {
  const Instant now = scheduler_.now();
  erase_if(sites_, [&](const auto& site) { return site.second.heard_at < now - kLongestSilence; });
  const Position overdue = committed_by(now - settings_.release_within);
  for (auto& [name, site] : sites_) {
    site.ready.through = foreseen(site.ready.foresight, site.ready.through, commits_);
    site.due = foreseen(site.ready.foresight, std::max(site.ready.through, overdue), proposals_);
  }
  timeline::Release change{.through = replica_.leads() ? std::max(due_to_unheard_sites(), overdue)
                                                       : numbered.through};
  std::vector<Position> positions(numbered.sites.size(), replica_.leads() ? change.through : 0);
  std::map<std::pair<std::string_view, Position>, std::vector<timeline::SiteNumber>> channels;
  for (const auto& [name, site] : sites_) {
    const Position through = site.due;
    const auto number = numbered.numbers->find(name);
    if (number == numbered.numbers->end()) {
      if (through < change.through) change.held[name] = through;
      continue;
    }
    const timeline::Site so_far = expected.site(number->second);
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
  for (const auto& [name, site] : sites_) through = std::max(through, site.due);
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
