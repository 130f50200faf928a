#include "shield/routes.h"

#include <algorithm>
#include <numeric>
#include <tuple>

namespace tidewave::shield {

using cache::kKeepers;
using cache::Source;

Routes::Routes(const Fleet& fleet, std::string_view shield_name, Suspect suspect)
    : name_(shield_name),
      shields_(fleet.shields),
      listed_(std::ranges::find(fleet.shields, shield_name, &Member::name) != fleet.shields.end()),
      origins_(fleet.origins),
      suspect_(std::move(suspect)) {}

bool Routes::keeps(const Digest& digest) const {
  return listed_ && shields_above(digest).size() < kKeepers;
}

cache::Filler::Plan Routes::plan(const cache::Wanted& wanted) const {
  std::vector<const Member*> above = shields_above(wanted.digest());
  const std::size_t rank = above.size();
  const bool keeper = rank < kKeepers;
  // The two keepers share the work of filling the others.
  if (!keeper && rank % 2 == 1) std::swap(above[0], above[1]);

  cache::Route route;
  for (const Member* shield : above) {
    route.push_back({shield->address, Source::Tier::kShield,
                     route.size() < kKeepers ? Source::When::kSlow : Source::When::kUnreachable});
  }
  // The top shield may be slow because its first origin is, so the second starts with the other.
  const std::vector<std::size_t> origins = origin_order(wanted.located.object, rank == 1);
  const std::array when = {keeper ? Source::When::kSlow : Source::When::kUnreachable, Source::When::kSlow,
                           Source::When::kFailed};
  for (std::size_t i = 0; i < std::min(origins.size(), when.size()); ++i) {
    route.push_back({origins_[origins[i]].address, Source::Tier::kOrigin, when[i]});
  }
  return {std::move(route), !keeper};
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

// Those that held the object when it was published come first, and among them those that answer promptly.
std::vector<std::size_t> Routes::origin_order(const timeline::Object& object, bool reversed) const {
  std::vector<std::size_t> order(origins_.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, std::less(), [&](std::size_t origin) {
    const std::uint64_t draw = cache::score(origin, object.digest.prefix());
    return std::tuple((object.holders >> origin & 1) == 0, suspect_(origin), reversed ? ~draw : draw);
  });
  return order;
}

}  // namespace tidewave::shield
