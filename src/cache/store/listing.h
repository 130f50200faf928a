// Where the timeline lists a cached object. Caches keep theirs in this order, so that finding those that have
// expired costs a step for each event, and none for a segment that stays.
#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <vector>

#include "cache/store/object_ref.h"

namespace tidewave::cache {

struct Listing {
  std::uint64_t event = 0;  // A hash of the channel and the event's id. The disk cache stores it.
  timeline::Position position = 0;

  static Listing of(const ObjectRef& ref);
  auto operator<=>(const Listing&) const = default;
};

using ByListing = std::multimap<Listing, Digest>;

// Up to `most` of those that have expired, or have been taken down.
std::vector<Digest> unlisted(const ByListing& objects, const timeline::State& state,
                             std::size_t most = SIZE_MAX);

}  // namespace tidewave::cache
