#include "timeline/release.h"

#include <algorithm>
#include <limits>

namespace tidewave::timeline {
namespace {

constexpr Position kEverything = std::numeric_limits<Position>::max();

Position through_for(const Release& release, std::string_view site) {
  const auto held = release.held.find(site);
  return held == release.held.end() ? release.through : std::min(held->second, release.through);
}

Number end_at(const Track& track, Position through) {
  Number end = track.next;
  while (end > track.first && track.at(end - 1).position > through) --end;
  return end;
}

}  // namespace

Position released_through(const Event& event, std::string_view site) {
  return event.policy.awaits_release && !event.ended ? through_for(event.released, site) : kEverything;
}

Number released_end(const Event& event, TrackId track, std::string_view site) {
  return end_at(*event.tracks[track], released_through(event, site));
}

Number released_everywhere(const Event& event, TrackId track) {
  Position through = released_through(event, "");
  for (const auto& [site, position] : event.released.held)
    through = std::min(through, released_through(event, site));
  return end_at(*event.tracks[track], through);
}

const Slot* newest_released(const Event& event, std::string_view site) {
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
  return std::ranges::any_of(state.channels(), [&](const auto& channel) {
    const Event& event = channel.second->newest();
    return released_through(event, site) < std::min(through, event.released.through);
  });
}

bool has_unreleased(const Event& event) {
  return releases_any(event, {.through = kEverything});
}

bool releases_any(const Event& event, const Release& change) {
  const auto gains = [&](std::string_view site) {
    const Position before = released_through(event, site);
    const Position after = through_for(change, site);
    return after > before && std::ranges::any_of(event.tracks, [&](const auto& track) {
             return end_at(*track, after) > end_at(*track, before);
           });
  };
  return gains("") ||
         std::ranges::any_of(event.released.held, [&](const auto& held) { return gains(held.first); });
}

void release(Event& event, const Release& change) {
  const Release& before = event.released;
  Release after{.through = std::max(before.through, change.through)};
  for (const Release* either : {&before, &change}) {
    for (const auto& [site, position] : either->held) {
      const Position through = std::max(through_for(before, site), through_for(change, site));
      if (!site.empty() && through < after.through) after.held[site] = through;
    }
  }
  event.released = std::move(after);
}

}  // namespace tidewave::timeline
