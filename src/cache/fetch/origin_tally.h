// How often a shield has asked the origins for each object, for as long as the timeline lists it. This is
// what holds a shield to its part of the origins' bound, however often it is asked itself. Reads no clock.
#pragma once

#include <cstddef>
#include <unordered_map>

#include "base/digest.h"
#include "base/time.h"
#include "cache/store/listing.h"

namespace tidewave::cache {

class OriginTally {
 public:
  static constexpr std::size_t kRequests = 2;
  // Promise 2 comes before the bound. So an object that was evicted, or that an edge has found nowhere, is
  // asked for again, but only after this long.
  static constexpr Duration kRest = 1s;
  // If another object comes this long after requests failed, their fault is over.
  static constexpr Duration kFaultOverAfter = 10s;

  void asked(const Digest& digest, Listing listing, Instant now);
  void delivered(const Digest& digest, Instant now);
  // For an asker that has tried every other way.
  void insist(const Digest& digest, Instant now);

  std::size_t requests_left(const Digest& digest) const;
  std::size_t requests_ever(const Digest& digest) const;
  // Until then an object that an origin has delivered is not to be asked for again.
  Instant rests_until(const Digest& digest) const;

  // Forgets what `state` does not list, either itself or in its pages.
  void sweep(const timeline::State& state);

 private:
  struct Count {
    std::size_t ever = 0;
    std::size_t in_vain = 0;  // Since it last came, or somebody insisted.
    Instant asked_at;
    Instant delivered_at = Instant::min();
    ByListing::iterator listed;
  };

  Count count_of(const Digest& digest) const;
  std::size_t still_in_vain(const Count& count) const;

  std::unordered_map<Digest, Count> counts_;
  ByListing by_listing_;  // One for each count.
  Instant last_delivered_at_ = Instant::min();
};

}  // namespace tidewave::cache
