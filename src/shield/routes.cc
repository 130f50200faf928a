#include "shield/routes.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <tuple>
#include <utility>

namespace tidewave::shield {

using cache::kKeepers;
using cache::Source;

Routes::Routes(const Fleet& fleet, std::string_view shield_name, const Refresher& refresher)
    : name_(shield_name),
      shields_(fleet.shields),
      region_(shields_.find(name_) != nullptr ? shields_.find(name_)->region : ""),
      listed_(std::ranges::find(fleet.shields, shield_name, &Member::name) != fleet.shields.end()),
      origins_(fleet.origins),
      refresher_(&refresher) {}

std::optional<std::size_t> Routes::rank(const Digest& digest) const {
  if (!listed_) return std::nullopt;
  return shields_above(digest).size();
}

bool Routes::is_within_reach(const timeline::Object& object) const {
  if (std::popcount(object.holders) > 1 || !shields_above(object.digest).empty()) return true;
  const std::vector<std::size_t> origins = origins_to_ask(object, false);
  return !origins.empty() && (object.holders >> origins.front() & 1) != 0;
}

cache::Filler::Plan Routes::plan(const cache::ObjectRef& ref, const cache::OriginTally& tally) const {
  using enum Source::When;
  std::vector<const Member*> above = shields_above(ref.digest());
  const std::size_t rank = above.size();
  const bool keeper = rank < kKeepers;
  const bool has_spent_share =
      tally.requests_ever(ref.digest()) >= (keeper ? cache::OriginTally::kRequests : 1);
  const std::vector keepers(above.begin(), above.begin() + std::min(rank, kKeepers));
  put_nearest_first(above);

  cache::Route route;
  const bool peeks = rank == 0 && (ref.located.behind_live > 0 || has_spent_share);
  if (const Member* second = peeks ? second_keeper(ref.digest()) : nullptr)
    route.emplace_back(source_at(*second, has_spent_share)).peek = true;
  for (const Member* shield : above) {
    const bool is_hedge = route.size() < kKeepers || std::ranges::count(keepers, shield) > 0;
    route.emplace_back(source_at(*shield, has_spent_share)).when = is_hedge ? kSlow : kUnreachable;
  }

  // The top shield may be slow because its first origin is, so the second starts with the other.
  std::vector<std::size_t> origins = origins_to_ask(ref.located.object, rank == 1);
  origins.resize(std::min(origins.size(), tally.requests_left(ref.digest())));
  for (const std::size_t origin : origins) {
    Source::When when = has_spent_share ? kEmptyHanded : kSlow;
    if (!keeper && origin == origins.front()) {
      when = rank == kKeepers && !has_spent_share ? kUnreachableOrSpared : kUnreachable;
    } else if (!keeper) {
      for (std::size_t nth = 0; nth < kKeepers; ++nth) {
        route.push_back({.address = keepers[nth]->address,
                         .when = nth == 0 ? kUnreachable : kSlow,
                         .peek = true,
                         .begins_with_a_byte = true});
      }
      when = kEmptyHanded;
    }
    route.push_back({origins_[origin].address, Source::Tier::kOrigin, when});
  }
  using enum cache::Filler::Queue;
  return {.route = std::move(route),
          .spare = !keeper,
          .queue = rank == 0 ? kTierAbove
                   : keeper  ? kTopShield
                             : kOtherShields};
}

// The two best share the work of filling the others.
void Routes::put_nearest_first(std::vector<const Member*>& above) const {
  const auto is_near = [this](const Member* shield) { return shield->region == region_; };
  const std::size_t near = std::ranges::count_if(above, is_near);
  for (auto place = above.begin(); place != above.begin() + std::min(near, kKeepers); ++place) {
    const auto next = std::find_if(place, above.end(), is_near);
    std::rotate(place, next, next + 1);
  }
  if (near >= kKeepers && near % 2 == 1) std::swap(above[0], above[1]);
}

// Between regions each piece would cost a long round trip, so the whole is asked for.
Source Routes::source_at(const Member& shield, bool begins_with_a_byte) const {
  const bool whole = shield.region != region_ && !begins_with_a_byte;
  return {.address = shield.address,
          .tier = whole ? Source::Tier::kOtherRegion : Source::Tier::kShield,
          .begins_with_a_byte = begins_with_a_byte};
}

// For the top shield: the best of the others.
const Member* Routes::second_keeper(const Digest& digest) const {
  for (const Member* shield : shields_.order(digest.prefix())) {
    if (shield->name != name_) return shield;
  }
  return nullptr;
}

std::vector<const Member*> Routes::shields_above(const Digest& digest) const {
  const std::uint64_t key = digest.prefix();
  std::vector<const Member*> order = shields_.order(key);
  order.erase(std::ranges::find(order, name_, &Member::name), order.end());
  if (listed_) return order;
  // A shield that is being drained has no place in the order, but still a score.
  const auto score_of = [key](std::string_view name) { return cache::score(cache::hash_name(name), key); };
  std::erase_if(order, [&](const Member* shield) { return score_of(shield->name) < score_of(name_); });
  return order;
}

// Two at most. Those that answer promptly come first, then those of this region, and then those that held the
// object when it was published. Any other fetches it from its peers.
std::vector<std::size_t> Routes::origins_to_ask(const timeline::Object& object, bool reversed) const {
  std::vector<std::size_t> order(origins_.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, std::less(), [&](std::size_t origin) {
    const std::uint64_t draw = cache::score(origin, object.digest.prefix());
    return std::tuple(refresher_->suspect(origin), origins_[origin].region != region_,
                      (object.holders >> origin & 1) == 0, reversed ? ~draw : draw);
  });
  order.resize(std::min<std::size_t>(order.size(), 2));
  // A shield that cannot hear an origin may still be heard by it, and would ask again for every edge's retry.
  if (refresher_->cut_off())
    std::erase_if(order, [&](std::size_t origin) { return refresher_->suspect(origin); });
  return order;
}

}  // namespace tidewave::shield
