#include <algorithm>
#include <limits>

#include "migration/v2/rules.h"

namespace tidewave::migration::v2 {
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

}  // namespace tidewave::migration::v2
