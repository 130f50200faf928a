// The dispatcher's choices for a session whose site may be lost. None of them takes a place, and all are
// drawn by weighted rendezvous hashing, so that a session keeps its choice while the figures change a little.
#include <algorithm>
#include <cmath>
#include <utility>

#include "base/digest.h"
#include "overload/routing/dispatcher.h"
#include "overload/tuning.h"

namespace tidewave::overload {
namespace {

// Of a site's room, in each second. Whoever is called shows in its figures within about 5 s.
constexpr double kCalledHome = 0.08;
constexpr Duration kCallsKeptFor = 2s;

}  // namespace

double Dispatcher::score(double weight, std::uint64_t lot, std::uint64_t candidate) {
  const double uniform = std::ldexp(static_cast<double>(rank(lot, candidate) >> 12) + 0.5, -52);
  return -weight / std::log(uniform);
}

Dispatcher::ChannelsSites::ChannelsSites(std::vector<const Site*>& sites, const Guest& guest) {
  if (guest.max_sites == 0 || guest.max_sites >= sites.size()) return;
  channel_ = Digest::of(guest.channel).prefix();
  const auto rank_of = [&](const Site* site) { return rank(channel_, site->hash); };
  const auto last = sites.begin() + static_cast<std::ptrdiff_t>(guest.max_sites) - 1;
  std::ranges::nth_element(sites, last, {}, rank_of);
  last_rank_ = rank_of(*last);
}

Whereabouts Dispatcher::claims_on(const Guest& guest) const {
  return guest.address && has_exclusive_sites_ ? locate(*guest.address, &Locator::claims_on) : Whereabouts();
}

// A site's name outlives each of its edges.
std::optional<Destination> Dispatcher::entrance(const Site& site, const Guest& guest) const {
  if (can_go_by_name(site, guest.constraints)) return destination(site, nullptr);
  return draw_host(site, guest, 1);
}

std::optional<Destination> Dispatcher::draw_host(const Site& site, const Guest& guest, double more) const {
  const Host* best = nullptr;
  double best_score = 0;
  for (const Host& host : site.hosts) {
    const double own = score(host.spare + more, guest.lot, host.target.id);
    if (own <= best_score || !guest.constraints.allow(*host.target.listing, host.target.id)) continue;
    best = &host;
    best_score = own;
  }
  return best == nullptr ? std::nullopt : std::optional(destination(site, &best->target));
}

std::vector<const Dispatcher::Site*> Dispatcher::possible_hosts(const Site* home, const Guest& guest,
                                                                const Whereabouts& viewer) const {
  std::vector<const Site*> sites;
  if (home != nullptr && home->overflow) {
    sites.assign(home->overflow->begin(), home->overflow->end());
  } else {
    for (const auto& [name, site] : sites_) sites.push_back(&site);
  }
  // An ISP's caches may stand in for each other. Whoever asks for all viewers checks each one later.
  const bool is_checked_later =
      !guest.address && home != nullptr && home->overflow && home->listing->settings.exclusive;
  std::erase_if(sites, [&](const Site* site) {
    return site == home || site->alive_at == Instant::min() ||
           !(is_checked_later || site->is_open_to(viewer));
  });
  return sites;
}

std::vector<Destination> Dispatcher::hosts_other_than(const Site* home, const Guest& guest,
                                                      const Whereabouts& viewer, std::size_t count) const {
  std::vector<const Site*> sites = possible_hosts(home, guest, viewer);
  std::vector<std::string_view> regions;  // That the session already relies on.
  if (home != nullptr) regions.push_back(home->listing->settings.region);

  const ChannelsSites channels_sites(sites, guest);
  std::vector<std::pair<const Site*, double>> drawn;
  drawn.reserve(sites.size());
  // Sites that are all full are drawn by their size.
  for (const Site* site : sites)
    drawn.emplace_back(
        site, score(site->spare + static_cast<double>(site->listing->edges.size()), guest.lot, site->hash));
  std::vector<Destination> hosts;
  while (hosts.size() < count && !drawn.empty()) {
    // Other regions' figures come the longest way, so they may all seem down for a moment.
    const bool needs_one_abroad = regions.size() > 1 && regions.back() == regions.front();
    const auto best = std::ranges::max_element(drawn, {}, [&](const auto& one) {
      const std::string& region = one.first->listing->settings.region;
      const bool is_abroad = home == nullptr || region != regions.front();
      return std::tuple(needs_one_abroad && is_abroad, one.first->is_alive, is_abroad,
                        channels_sites.contain(*one.first), std::ranges::count(regions, region) == 0,
                        one.second);
    });
    if (auto host = entrance(*best->first, guest)) {
      hosts.push_back(*std::move(host));
      regions.push_back(best->first->listing->settings.region);
    }
    drawn.erase(best);
  }
  return hosts;
}

std::vector<Destination> Dispatcher::backups(const Guest& guest, std::size_t count) const {
  const Whereabouts viewer = claims_on(guest);
  const std::lock_guard lock(mutex_);
  return hosts_other_than(own_site_, guest, viewer, count);
}

std::vector<Destination> Dispatcher::siblings(const Guest& guest, std::size_t count) const {
  const Whereabouts viewer = claims_on(guest);
  const std::lock_guard lock(mutex_);
  if (own_site_ == nullptr || !own_site_->is_open_to(viewer)) return {};
  std::vector<std::pair<double, const Target*>> drawn;
  for (const Host& host : own_site_->hosts) {
    if (guest.constraints.allow(*host.target.listing, host.target.id))
      drawn.emplace_back(score(host.spare + 1, guest.lot, host.target.id), &host.target);
  }
  // An HLS session never hears of its backups again, and an edge that is away may only be restarting.
  for (const Target& target : own_site_->named) {
    if (drawn.size() >= count) break;
    const auto is_drawn = [&](const auto& one) { return one.second->id == target.id; };
    if (std::ranges::none_of(drawn, is_drawn) && guest.constraints.allow(*target.listing, target.id))
      drawn.emplace_back(0, &target);
  }
  const auto last = drawn.begin() + static_cast<std::ptrdiff_t>(std::min(count, drawn.size()));
  std::ranges::partial_sort(drawn, last, std::greater{});
  std::vector<Destination> edges;
  for (auto each = drawn.begin(); each != last; ++each)
    edges.push_back(destination(*own_site_, each->second));
  return edges;
}

const Dispatcher::Site* Dispatcher::site_named(std::string_view name) const {
  const auto found = sites_.find(name);
  return found == sites_.end() || found->second.listing == nullptr ? nullptr : &found->second;
}

std::optional<Destination> Dispatcher::entrance(std::string_view site, const Guest& guest) const {
  const Whereabouts viewer = claims_on(guest);
  const std::lock_guard lock(mutex_);
  const Site* found = site_named(site);
  return found == nullptr || !found->is_open_to(viewer) ? std::nullopt : entrance(*found, guest);
}

std::optional<Destination> Dispatcher::host_of(std::string_view home, const Guest& guest) const {
  const Whereabouts viewer = claims_on(guest);
  const std::lock_guard lock(mutex_);
  const Site* site = site_named(home);
  if (site != nullptr && !site->is_open_to(viewer)) site = nullptr;
  if (site != nullptr && site->is_alive) {
    if (auto at_home = entrance(*site, guest)) return at_home;
  }
  std::vector<Destination> hosts = hosts_other_than(site, guest, viewer, 1);
  return hosts.empty() ? std::nullopt : std::optional(std::move(hosts.front()));
}

std::string Dispatcher::site_for(const IpAddress& address) const {
  const Whereabouts viewer = locate(address, &Locator::claims_on);
  return viewer.claims.empty() ? "" : std::string(viewer.claims.front().site);
}

std::optional<double> Dispatcher::vacancy_of(std::string_view site, ChannelMark channel) const {
  const std::lock_guard lock(mutex_);
  const Site* found = site_named(site);
  if (found == nullptr || !found->is_alive) return std::nullopt;
  return std::min(1.0, ratio(found->at_edges.room_for(channel), found->spare_at_edges));
}

bool Dispatcher::calls_home(std::string_view site, ChannelMark channel, double lot, Instant now) {
  const std::lock_guard lock(mutex_);
  const auto found = sites_.find(site);
  if (found == sites_.end() || found->second.listing == nullptr) return false;
  Site& home = found->second;
  // Its viewers ask at its own edges, or at their backups.
  std::size_t asked = home.members.size();
  for (const Site* other : home.overflow ? *home.overflow : open_sites_)
    asked += other == &home ? 0 : other->members.size();
  const double rate = kCalledHome * home.at_edges.room_for(channel) / std::max<double>(1, asked);
  const double gained = rate * to_seconds(std::max<Duration>(now - std::exchange(home.called_at, now), 0s));
  const double left = std::min(home.calls_left + gained, rate * to_seconds(kCallsKeptFor));
  // In a large fleet an edge has only a part of one call, and draws lots with that.
  home.calls_left = std::max(0.0, left - 1);
  return lot < left;
}

bool Dispatcher::strands_its_viewers(std::string_view site, EdgeId id) const {
  const std::lock_guard lock(mutex_);
  const Site* found = site_named(site);
  if (found == nullptr || !std::ranges::binary_search(found->silent, id)) return false;
  const auto target = std::ranges::find(found->named, id, &Target::id);
  return target == found->named.end() || target->listing->host.empty() || target->listing->on_this_machine;
}

bool Dispatcher::has_member(std::string_view site, EdgeId id) const {
  const std::lock_guard lock(mutex_);
  const Site* found = site_named(site);
  return found != nullptr && std::ranges::binary_search(found->members, id);
}

bool Dispatcher::has_spare_place(std::string_view site) const {
  const std::lock_guard lock(mutex_);
  const Site* found = site_named(site);
  return found != nullptr && found->is_alive && found->spare > 0;
}

std::optional<Destination> Dispatcher::way_to(std::string_view site, EdgeId id) const {
  const std::lock_guard lock(mutex_);
  const Site* found = site_named(site);
  if (found == nullptr) return std::nullopt;
  const auto target = std::ranges::lower_bound(found->named, id, {}, &Target::id);
  if (target != found->named.end() && target->id == id) return destination(*found, &*target);
  return can_go_by_name(*found, {}) ? std::optional(destination(*found, nullptr)) : std::nullopt;
}

}  // namespace tidewave::overload
