#include "timeline/release.h"

#include <algorithm>
#include <limits>

namespace tidewave::timeline {
namespace {

// The site's playlists list no slot of a later position.
Position released_through(const Event& event, const Site& site) {
  if (!event.policy.awaits_release) return std::numeric_limits<Position>::max();
  return std::max(site.released, event.releases.empty() ? 0 : event.releases.back());
}

Number end_at(const Track& track, Position through) {
  Number end = track.next;
  while (end > track.first && track.at(end - 1).position > through) --end;
  return end;
}

// Of the slots that some site has yet to be given, rising.
std::vector<Position> unreleased_positions(const State& state) {
  const Site slowest = slowest_site(state);
  std::vector<Position> positions;
  for (const auto& [name, channel] : state.channels()) {
    const Position through = released_through(channel->newest(), slowest);
    for (const auto& track : channel->newest().tracks) {
      for (Number number = end_at(*track, through); number < track->next; ++number)
        positions.push_back(track->at(number).position);
    }
  }
  std::ranges::sort(positions);
  return positions;
}

}  // namespace

Position released_to(const Release& release, std::string_view site) {
  const auto held = release.held.find(site);
  return held == release.held.end() ? release.through : std::min(held->second, release.through);
}

Site slowest_site(const State& state) {
  Site slowest{.released = state.released().through};
  for (const auto& [site, position] : state.released().held)
    slowest.released = std::min(slowest.released, position);
  return slowest;
}

Number released_end(const Event& event, TrackId track, const Site& site) {
  return end_at(*event.tracks[track], released_through(event, site));
}

const Slot* newest_released(const Event& event, const Site& site) {
  const Position through = released_through(event, site);
  const Slot* newest = nullptr;
  for (const auto& track : event.tracks) {
    const Number last = end_at(*track, through) - 1;
    if (track->has(last) && (newest == nullptr || track->at(last).position > newest->position))
      newest = &track->at(last);
  }
  return newest;
}

WallTime published_at(const Event& event, const Slot& slot) {
  StreamClock last = slot.added;
  for (const auto& track : event.tracks) {
    if (!track->blocks.empty()) last = std::max(last, track->newest().added);
  }
  return event.last_published - (last - slot.added);
}

bool is_held_below(const State& state, std::string_view site, Position through) {
  return released_to(state.released(), site) < std::min(through, state.released().through);
}

bool has_unreleased(const State& state) {
  return !unreleased_positions(state).empty();
}

bool releases_any(const State& state, const Release& change) {
  const std::vector<Position> unreleased = unreleased_positions(state);
  const auto gains = [&](std::string_view site) {
    const auto next = std::ranges::upper_bound(unreleased, released_to(state.released(), site));
    return next != unreleased.end() && *next <= released_to(change, site);
  };
  return gains("") ||
         std::ranges::any_of(state.released().held, [&](const auto& held) { return gains(held.first); });
}

Release merged(const Release& before, const Release& change) {
  Release after{.through = std::max(before.through, change.through)};
  for (const Release* either : {&before, &change}) {
    for (const auto& [site, position] : either->held) {
      const Position through = std::max(released_to(before, site), released_to(change, site));
      if (!site.empty() && through < after.through) after.held[site] = through;
    }
  }
  return after;
}

}  // namespace tidewave::timeline
