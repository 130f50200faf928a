#include "cache/fetch/origin_tally.h"

#include <algorithm>

namespace tidewave::cache {

void OriginTally::asked(const Digest& digest, Listing listing, Instant now) {
  Count& count = counts_[digest];
  if (count.ever++ == 0) count.listed = by_listing_.emplace(listing, digest);
  count.in_vain = still_in_vain(count) + 1;
  count.asked_at = now;
}

void OriginTally::delivered(const Digest& digest, Instant now) {
  last_delivered_at_ = now;
  const auto found = counts_.find(digest);
  if (found == counts_.end()) return;
  found->second.in_vain = 0;
  found->second.delivered_at = now;
}

void OriginTally::insist(const Digest& digest, Instant now) {
  const auto found = counts_.find(digest);
  if (found != counts_.end() && now - found->second.asked_at >= kRest) found->second.in_vain = 0;
}

std::size_t OriginTally::requests_left(const Digest& digest) const {
  return kRequests - std::min(kRequests, still_in_vain(count_of(digest)));
}

std::size_t OriginTally::requests_ever(const Digest& digest) const {
  return count_of(digest).ever;
}

Instant OriginTally::rests_until(const Digest& digest) const {
  return count_of(digest).delivered_at + kRest;
}

void OriginTally::sweep(const timeline::State& state) {
  for (const Digest& digest : unlisted(by_listing_, state))
    by_listing_.erase(counts_.extract(digest).mapped().listed);
}

OriginTally::Count OriginTally::count_of(const Digest& digest) const {
  const auto found = counts_.find(digest);
  return found == counts_.end() ? Count{} : found->second;
}

std::size_t OriginTally::still_in_vain(const Count& count) const {
  return last_delivered_at_ < count.asked_at + kFaultOverAfter ? count.in_vain : 0;
}

}  // namespace tidewave::cache
