#include "cache/fetch/origin_tally.h"

#include <algorithm>

namespace tidewave::cache {

void OriginTally::asked(const Digest& digest, Instant now) {
  Count& count = counts_[digest];
  ++count.ever;
  count.in_vain = still_in_vain(count) + 1;
  count.asked_at = now;
}

void OriginTally::delivered(const Digest& digest, Instant now) {
  Count& count = counts_[digest];
  count.in_vain = 0;
  count.delivered_at = last_delivered_at_ = now;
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
  if (counts_.empty()) return;
  std::unordered_map<Digest, Count> listed;
  state.for_each_object(
      [&](const timeline::Object& object) { listed.insert(counts_.extract(object.digest)); });
  counts_ = std::move(listed);
}

OriginTally::Count OriginTally::count_of(const Digest& digest) const {
  const auto found = counts_.find(digest);
  return found == counts_.end() ? Count{} : found->second;
}

std::size_t OriginTally::still_in_vain(const Count& count) const {
  return last_delivered_at_ < count.asked_at + kFaultOverAfter ? count.in_vain : 0;
}

}  // namespace tidewave::cache
