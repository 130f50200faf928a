#include "cache/store/listing.h"

#include "cache/topology/ranking.h"

namespace tidewave::cache {

Listing Listing::of(const ObjectRef& ref) {
  return {score(hash_name(ref.channel), ref.event), ref.located.position};
}

std::vector<Digest> unlisted(const ByListing& objects, const timeline::State& state, std::size_t most) {
  constexpr timeline::Position kHighest = std::numeric_limits<timeline::Position>::max();
  std::map<std::uint64_t, timeline::Position> oldest;
  for (const auto& [name, channel] : state.channels()) {
    for (const auto& event : channel->events)
      oldest[score(hash_name(name), event->id)] = event->oldest_position();
  }
  std::vector<Digest> found;
  for (auto at = objects.begin(); at != objects.end() && found.size() < most;) {
    const auto event = oldest.find(at->first.event);
    if (event == oldest.end() || at->first.position < event->second) {
      found.push_back(at++->second);
    } else {
      at = objects.upper_bound({at->first.event, kHighest});
    }
  }
  return found;
}

}  // namespace tidewave::cache
