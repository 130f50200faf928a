// The order in which the dispatcher offers a newcomer to the sites, and the account that it gives of that.
#include <algorithm>
#include <limits>

#include "base/digest.h"
#include "overload/routing/dispatcher.h"

namespace tidewave::overload {
namespace {

// Sites that are no further than this beyond the nearest share its viewers. A database is no more exact.
constexpr double kAsNearKm = 100;

}  // namespace

Whereabouts Dispatcher::locate(const IpAddress& address,
                               Whereabouts (Locator::*ask)(const IpAddress&) const) const {
  std::unique_lock lock(locator_mutex_);
  std::shared_ptr<const Locator> locator = locator_;
  lock.unlock();
  if (!locator) return {};
  Whereabouts found = (*locator.*ask)(address);
  found.locator = std::move(locator);
  return found;
}

bool Dispatcher::Site::is_open_to(const Whereabouts& viewer) const {
  return listing != nullptr && (!listing->settings.exclusive || viewer.is_claimed_by(name));
}

bool Dispatcher::Site::has(EdgeId edge) const {
  return std::ranges::binary_search(members, edge);
}

// An edge's own, unless it or the node that was first asked would confine the newcomer. A guest is bound by
// the contracts of its home, and not by those of its host.
Dispatcher::Site* Dispatcher::starting_site(const Newcomer& newcomer, const Whereabouts& viewer) {
  const std::span<const EdgeId> passed = newcomer.constraints.passed;
  if (!has_confined_sites_ || own_site_ == nullptr || passed.empty() || own_site_->has(passed.front()))
    return own_site_;
  const auto found =
      std::ranges::find_if(sites_, [&](const auto& site) { return site.second.has(passed.front()); });
  Site* const first = found != sites_.end() && found->second.is_open_to(viewer) ? &found->second : nullptr;
  const Site* home =
      first != nullptr || viewer.claims.empty() ? first : site_named(viewer.claims.front().site);
  return own_site_->is_confined() || (home != nullptr && home->is_confined()) ? first : own_site_;
}

bool Dispatcher::is_open_to(std::string_view site, const IpAddress& address) const {
  if (!has_exclusive_sites_) return true;
  const Whereabouts viewer = locate(address, &Locator::claims_on);
  const std::lock_guard lock(mutex_);
  const Site* found = site_named(site);
  return found == nullptr || found->is_open_to(viewer);
}

// Sites with no location come last.
bool Dispatcher::offer_by_distance(std::span<Site* const> sites, const std::optional<Point>& from,
                                   Reason reason, const Offer& offer) {
  if (sites.empty()) return false;
  if (!from || sites.size() == 1) return offer(sites, reason);
  std::vector<std::pair<double, Site*>> left;
  left.reserve(sites.size());
  for (Site* site : sites)
    left.emplace_back(site->point ? from->km_to(*site->point) : std::numeric_limits<double>::infinity(),
                      site);
  const auto km = &std::pair<double, Site*>::first;
  SiteList group;
  for (auto next = left.begin(); next != left.end(); group.clear()) {
    // Most newcomers get the first group, and so need no sorting.
    const bool is_first = next == left.begin();
    const double reach = kAsNearKm + (is_first ? std::ranges::min(left, {}, km) : *next).first;
    if (is_first) std::ranges::partition(left, [&](const auto& one) { return one.first <= reach; });
    for (; next != left.end() && next->first <= reach; ++next) group.push_back(next->second);
    // The draw among them goes by their order.
    std::ranges::sort(group, {}, &Site::hash);
    const bool is_near = reason == Reason::kAnywhere && group.front()->point;
    if (offer({group.data(), group.size()}, is_near ? Reason::kNearest : reason)) return true;
    if (is_first) std::ranges::sort(next, left.end(), {}, km);
  }
  return false;
}

// The viewer's home first, and then the sites to which that overflows. At an edge the home is its starting
// site.
bool Dispatcher::offer_in_order(const Newcomer& newcomer, const Whereabouts& viewer, const Offer& offer) {
  SiteList homes;
  SiteList claimants;  // The other sites that are meant for it.
  Site* const start = starting_site(newcomer, viewer);
  if (start != nullptr && start->is_open_to(viewer)) homes.push_back(start);
  int narrowest = 0;
  for (const Whereabouts::Claim& claim : viewer.claims) {
    const auto found = sites_.find(claim.site);
    if (found == sites_.end() || found->second.listing == nullptr || &found->second == start) continue;
    if (homes.empty()) narrowest = claim.bits;
    const bool is_home = homes.empty() || (homes.front() != start && claim.bits == narrowest);
    (is_home ? homes : claimants).push_back(&found->second);
  }
  const std::optional<Point>& from = viewer.point           ? viewer.point
                                     : own_site_ != nullptr ? own_site_->point
                                     : homes.empty()        ? viewer.point
                                                            : homes.front()->point;

  const bool in_order = !homes.empty() && std::ranges::all_of(homes, [&](const Site* home) {
    return newcomer.goes_beyond_overflow ? home->is_confined() : home->overflow.has_value();
  });
  SiteList listed;
  std::span<Site* const> others = open_sites_;
  if (in_order) {
    claimants.clear();
    for (const Site* home : homes) {
      std::ranges::copy_if(*home->overflow, std::back_inserter(listed),
                           [&](const Site* site) { return site->is_open_to(viewer); });
    }
    others = {listed.data(), listed.size()};
  }

  // Every node ranks the sites alike for a channel. An edge's own site already has the channel.
  std::vector<Site*> ranked;
  std::span<Site* const> few;
  if (newcomer.max_sites != 0) {
    ranked.assign(others.begin(), others.end());
    for (const SiteList* own : {&homes, &claimants}) {
      std::ranges::copy_if(*own, std::back_inserter(ranked), [&](const Site* site) {
        return in_order || (site->is_alive && site->listing->settings.exclusive);
      });
    }
    const std::uint64_t channel = Digest::of(newcomer.channel).prefix();
    std::ranges::sort(ranked, {}, [&](const Site* site) { return rank(channel, site->hash); });
    others = ranked;
    few = others.first(std::min(others.size(), newcomer.max_sites));
    const auto lacks_channel = [&](Site* site) {
      return site != own_site_ && std::ranges::count(few, site) == 0;
    };
    for (SiteList* own : {&homes, &claimants})
      own->erase(std::remove_if(own->begin(), own->end(), lacks_channel), own->end());
  }

  if (offer_by_distance({homes.data(), homes.size()}, viewer.point, Reason::kHome, offer) ||
      offer_by_distance({claimants.data(), claimants.size()}, from, Reason::kAlsoClaims, offer))
    return true;
  if (few.empty() && !in_order) return offer_by_distance(others, from, Reason::kAnywhere, offer);
  if (offer_by_distance(few, from, Reason::kAnywhere, offer)) return true;
  return std::ranges::any_of(others, [&](Site* const& site) { return offer({&site, 1}, Reason::kOverflow); });
}

Explanation Dispatcher::explain(const IpAddress& address) {
  const Whereabouts viewer = locate(address, &Locator::locate);
  Explanation told{.viewer = viewer};
  const std::lock_guard lock(mutex_);
  const Site* chosen = nullptr;
  for (const bool late : {false, true}) {
    const auto take = [&](std::span<Site* const> sites, Reason reason) {
      for (const Site* site : sites) {
        if (site->free == 0 || site->late != late) continue;
        told.sites.emplace_back(site->name);
        if (chosen == nullptr || site->free > chosen->free) chosen = site;
      }
      told.reason = reason;
      return chosen != nullptr;
    };
    if (offer_in_order({}, viewer, take) || offer_in_order({.goes_beyond_overflow = true}, viewer, take))
      break;
  }
  for (const auto& [name, site] : sites_) {
    if (site.listing != nullptr && viewer.is_claimed_by(name) && site.free == 0)
      (site.is_alive ? told.full : told.down).push_back(name);
  }
  if (chosen == nullptr) return told;
  std::iter_swap(told.sites.begin(), std::ranges::find(told.sites, chosen->name));
  const Guest guest{.lot = Digest::of(address.text()).prefix(), .address = address};
  for (const Destination& backup : hosts_other_than(chosen, guest, viewer, 2))
    told.backups.emplace_back(backup.site_name);
  return told;
}

}  // namespace tidewave::overload
