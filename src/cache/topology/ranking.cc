#include "cache/topology/ranking.h"

#include <xxhash.h>

#include <algorithm>
#include <cmath>

namespace tidewave::cache {

std::uint64_t hash_name(std::string_view name) {
  return XXH3_64bits(name.data(), name.size());
}

std::uint64_t score(std::uint64_t name_hash, std::uint64_t key) {
  return XXH3_64bits_withSeed(&key, sizeof key, name_hash);
}

Ranking::Ranking(std::vector<Member> members) : members_(std::move(members)) {
  for (const Member& member : members_) {
    hashes_.push_back(hash_name(member.name));
    regions_.push_back(std::ranges::find(members_, member.region, &Member::region) - members_.begin());
  }
}

std::vector<const Member*> Ranking::order(std::uint64_t key) const {
  struct Ranked {
    std::uint64_t score;
    std::size_t member;
    std::size_t rank_in_region = 0;
  };
  std::vector<Ranked> ranked;
  ranked.reserve(members_.size());
  for (std::size_t i = 0; i < members_.size(); ++i) ranked.push_back({score(hashes_[i], key), i});
  std::ranges::sort(ranked, std::greater(), &Ranked::score);
  std::vector<std::size_t> seen(members_.size());
  for (Ranked& one : ranked) one.rank_in_region = seen[regions_[one.member]]++;
  std::ranges::stable_sort(ranked, {}, &Ranked::rank_in_region);
  std::vector<const Member*> ordered(ranked.size());
  std::ranges::transform(ranked, ordered.begin(),
                         [this](const Ranked& one) { return &members_[one.member]; });
  return ordered;
}

std::vector<const Member*> Ranking::order(std::uint64_t key, std::string_view region) const {
  std::vector<const Member*> ordered = order(key);
  std::ranges::stable_partition(ordered, [&](const Member* member) { return member->region == region; });
  return ordered;
}

const Member* Ranking::find(std::string_view name) const {
  const auto found = std::ranges::find(members_, name, &Member::name);
  return found == members_.end() ? nullptr : &*found;
}

Spread Spread::of(std::size_t edges, std::size_t shields, std::uint64_t segment_size) {
  // Answering a request costs a shield about as much as sending this many bytes.
  constexpr double kRequestCost = 32 << 10;
  // A burst of this size leaves one shield within a few milliseconds, so splitting it would gain nothing.
  constexpr double kEasyBurst = 8 << 20;
  const auto fleet = static_cast<double>(edges);
  const double needed = fleet * (static_cast<double>(segment_size) + kRequestCost) / kEasyBurst;
  // Two keepers need k / 2 transfers each to fill k shields, and those need edges / k each. This k minimises
  // the sum.
  const double best = std::sqrt(kKeepers * fleet);
  const auto ideal = static_cast<std::size_t>(std::ceil(std::min(needed, best)));
  const std::size_t width = std::max<std::size_t>(1, std::min(ideal, shields));
  // In a wide spread everybody waits for the keepers' copies, so they serve no edges if others can.
  return {width > 2 * kKeepers ? std::min(kKeepers, shields - width) : 0, width};
}

}  // namespace tidewave::cache
