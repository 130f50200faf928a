// The dispatcher's choices for a playing viewer whom this edge cannot keep.
#include <algorithm>
#include <cmath>

#include "overload/routing/dispatcher.h"
#include "overload/routing/move_pace.h"

namespace tidewave::overload {
namespace {

constexpr Duration kOldestForMoves = 1200ms;
// By then an edge that shares the others' trouble has met it, and has said so.
constexpr Duration kTimeToFallShort = 1s;

}  // namespace

// When half of a site falls short, the rest may be about to, and moves would only add connections.
bool Dispatcher::may_all_fall_short() const {
  return half_short_since_ && updated_at_ < *half_short_since_ + kTimeToFallShort;
}

std::optional<Destination> Dispatcher::place_viewer(const Constraints& constraints, Instant now,
                                                    bool is_over_max_viewers) {
  const std::lock_guard lock(mutex_);
  // A playing viewer is not staked on old figures, as the edge may have died since.
  if (now - updated_at_ > kOldestForMoves) return std::nullopt;
  if (may_all_fall_short() && !is_over_max_viewers) return std::nullopt;
  const Target* target = for_viewers_.pick(constraints);
  if (target == nullptr || !moves_.take(0s, now)) return std::nullopt;
  return destination(*own_site_, target);
}

bool Dispatcher::allows_any_move(const Constraints& constraints) const {
  const std::lock_guard lock(mutex_);
  const auto is_allowed = [&](const Target& to) { return constraints.allow(*to.listing, to.id); };
  return own_site_ != nullptr && std::ranges::any_of(own_site_->named, is_allowed);
}

std::optional<Destination> Dispatcher::find(EdgeId id, const Constraints& constraints) const {
  const std::lock_guard lock(mutex_);
  if (own_site_ == nullptr) return std::nullopt;
  const auto target = std::ranges::lower_bound(own_site_->alive, id, {}, &Target::id);
  if (target == own_site_->alive.end() || target->id != id || !constraints.allow(*target->listing, id))
    return std::nullopt;
  return destination(*own_site_, &*target);
}

std::size_t Dispatcher::room_in_site() const {
  const std::lock_guard lock(mutex_);
  return may_all_fall_short() ? 0 : static_cast<std::size_t>(for_viewers_.total());
}

// A viewer who cannot follow would stop playing, so a site's name must have the scheme that it came by.
std::optional<Destination> Dispatcher::entrance_for_move(const Site& site, const Guest& guest) const {
  const std::optional<bool> secure = guest.constraints.secure;
  if (can_go_by_name(site, guest.constraints) && (secure != false || !is_https(site.listing->settings.url)))
    return destination(site, nullptr);
  return draw_host(site, guest, 0);
}

std::optional<Destination> Dispatcher::place_guest(const Guest& guest, std::string_view home, Instant now) {
  const Whereabouts viewer = claims_on(guest);
  const std::lock_guard lock(mutex_);
  if (own_site_ == nullptr || now - updated_at_ > kOldestForMoves) return std::nullopt;
  // A guest is bound by the contracts of its home.
  const Site* began_at = site_named(home);
  std::vector<const Site*> sites =
      possible_hosts(began_at != nullptr && began_at->is_confined() ? began_at : own_site_, guest, viewer);
  const ChannelsSites channels_sites(sites, guest);
  std::erase_if(sites, [&](const Site* site) {
    return site == own_site_ || !site->is_alive || site->spare == 0 || site->late;
  });
  while (!sites.empty()) {
    const auto best = std::ranges::max_element(sites, {}, [&](const Site* site) {
      return std::tuple(channels_sites.contain(*site),
                        site->listing->settings.region == own_site_->listing->settings.region,
                        score(site->spare, guest.lot, site->hash));
    });
    Site& site = sites_.find((*best)->name)->second;
    sites.erase(best);
    auto way = entrance_for_move(site, guest);
    if (!way) continue;
    // Of a large fleet it knows only a few edges in each site.
    double spare = way->edge == nullptr ? site.spare : 0;
    for (const Host& host : site.hosts) spare += way->edge == nullptr ? 0 : host.spare;
    site.moves.resize(std::ceil(sheds_a_second(spare, senders_in_site_)), 0, now);
    if (site.moves.take(0s, now)) return way;
  }
  return std::nullopt;
}

std::optional<Destination> Dispatcher::find_guest(std::string_view name, EdgeId id,
                                                  const Guest& guest) const {
  const Whereabouts viewer = claims_on(guest);
  const std::lock_guard lock(mutex_);
  const Site* site = site_named(name);
  if (site == nullptr || !site->is_alive || !site->is_open_to(viewer)) return std::nullopt;
  for (const Host& host : site->hosts) {
    if (host.target.id == id && !host.is_leaving && guest.constraints.allow(*host.target.listing, id))
      return destination(*site, &host.target);
  }
  return entrance_for_move(*site, guest);
}

}  // namespace tidewave::overload
