#include "shield/routes.h"

#include <algorithm>
#include <numeric>
#include <tuple>
#include <utility>

namespace tidewave::shield {

using cache::kKeepers;
using cache::Source;

Routes::Routes(const Fleet& fleet, std::string_view shield_name, const Refresher& refresher)
    : name_(shield_name),
      shields_(fleet.shields),
      listed_(std::ranges::find(fleet.shields, shield_name, &Member::name) != fleet.shields.end()),
      origins_(fleet.origins),
      refresher_(&refresher) {}

std::optional<std::size_t> Routes::rank(const Digest& digest) const {
  if (!listed_) return std::nullopt;
  return shields_above(digest).size();
}

cache::Filler::Plan Routes::plan(const cache::ObjectRef& ref, const cache::OriginTally& tally) const {
  using enum Source::When;
  std::vector<const Member*> above = shields_above(ref.digest());
  const std::size_t rank = above.size();
  const bool keeper = rank < kKeepers;
  const bool has_spent_share =
      tally.requests_ever(ref.digest()) >= (keeper ? cache::OriginTally::kRequests : 1);
  // The two keepers share the work of filling the others.
  if (!keeper && rank % 2 == 1) std::swap(above[0], above[1]);

  cache::Route route;
  const bool peeks = rank == 0 && (ref.located.behind_live > 0 || has_spent_share);
  if (const Member* second = peeks ? second_keeper(ref.digest()) : nullptr)
    route.push_back({.address = second->address, .peek = true});
  for (const Member* shield : above)
    route.push_back({.address = shield->address, .when = route.size() < kKeepers ? kSlow : kUnreachable});
  for (Source& shield : route) shield.begins_with_a_byte = has_spent_share;

  // The top shield may be slow because its first origin is, so the second starts with the other.
  std::vector<std::size_t> origins = origins_to_ask(ref.located.object, rank == 1);
  origins.resize(std::min(origins.size(), tally.requests_left(ref.digest())));
  for (const std::size_t origin : origins) {
    Source::When when = has_spent_share ? kEmptyHanded : kSlow;
    if (!keeper && origin == origins.front()) {
      when = rank == kKeepers && !has_spent_share ? kUnreachableOrSpared : kUnreachable;
    } else if (!keeper) {
      for (std::size_t nth = 0; nth < kKeepers; ++nth) {
        route.push_back({.address = above[nth]->address,
                         .when = nth == 0 ? kUnreachable : kSlow,
                         .peek = true,
                         .begins_with_a_byte = true});
      }
      when = kEmptyHanded;
    }
    route.push_back({origins_[origin].address, Source::Tier::kOrigin, when});
  }
  return {std::move(route), !keeper};
}

// For the top shield: the best of the others.
const Member* Routes::second_keeper(const Digest& digest) const {
  for (const Member* shield : shields_.order(digest.prefix())) {
    if (shield->name != name_) return shield;
  }
  return nullptr;
}

// By score and not by place in the list, which a shield that is being drained is no longer in.
std::vector<const Member*> Routes::shields_above(const Digest& digest) const {
  const std::uint64_t key = digest.prefix();
  const std::uint64_t own = cache::score(cache::hash_name(name_), key);
  std::vector<const Member*> order = shields_.order(key);
  order.erase(std::ranges::partition_point(order,
                                           [&](const Member* shield) {
                                             return cache::score(cache::hash_name(shield->name), key) > own;
                                           }),
              order.end());
  return order;
}

// Two at most. Those that answer promptly come first, and among them those that held the object when it was
// published. Any other fetches it from its peers.
std::vector<std::size_t> Routes::origins_to_ask(const timeline::Object& object, bool reversed) const {
  std::vector<std::size_t> order(origins_.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, std::less(), [&](std::size_t origin) {
    const std::uint64_t draw = cache::score(origin, object.digest.prefix());
    return std::tuple(refresher_->suspect(origin), (object.holders >> origin & 1) == 0,
                      reversed ? ~draw : draw);
  });
  order.resize(std::min<std::size_t>(order.size(), 2));
  // A shield that cannot hear an origin may still be heard by it, and would ask again for every edge's retry.
  if (refresher_->cut_off())
    std::erase_if(order, [&](std::size_t origin) { return refresher_->suspect(origin); });
  return order;
}

}  // namespace tidewave::shield
