#include "overload/routing/dispatcher.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <random>

#include "base/digest.h"
#include "overload/routing/move_pace.h"

namespace tidewave::overload {
namespace {

// A newcomer waits this long for a site that it prefers, and this long for any.
constexpr Duration kShortWait = 250ms;
constexpr Duration kLongWait = 1s;
// As a timeout: it takes no turn, and asks again after kShortWait.
constexpr Duration kWithoutTurn = Duration::max();
constexpr double kPlacesOfEdgeWithRoom = 30;

// Steps of the golden ratio cover [0, 1) more evenly than random numbers do. So edges fill in step, and the
// last free places are found in one hop.
double advance(double& cursor) {
  cursor += std::numbers::phi - 1;
  return cursor -= std::floor(cursor);
}

bool has_missed_twice(const Newcomer& newcomer) {
  return newcomer.constraints.passed.size() >= 2;
}

// Sites that overflow to each other often share what has stopped them, and all report it late.
bool is_running_out_of_hops(const Newcomer& newcomer) {
  return newcomer.constraints.passed.size() >= 4;
}

bool is_made(const Choice& choice) {
  return choice.destination || choice.wait > 0s;
}

}  // namespace

bool Constraints::allow(const EdgeListing& edge, EdgeId id) const {
  if (std::ranges::count(passed, id) > 0) return false;
  if (edge.on_this_machine && !reaches_this_machine) return false;
  if (!secure) return true;
  return *secure ? edge.has_https_name() : !is_https(edge.url);
}

std::uint64_t rank(std::uint64_t key, std::uint64_t candidate) {
  std::uint64_t mixed = (key ^ candidate) * 0x9e3779b97f4a7c15;
  return (mixed ^ (mixed >> 32)) * 0xd6e8feb86659fd93;
}

// A crowd is let in gradually, so that the edges can say what it costs them before most of it has been sent.
double Dispatcher::Budget::depth() const {
  constexpr double kHarmlessBurst = 200;
  return std::min(size_, std::max(kHarmlessBurst, size_ / 10));
}

void Dispatcher::Budget::refill(Instant now) {
  if (now <= filled_at_) return;
  left_ = std::min(depth(), left_ + size_ * to_seconds(now - filled_at_));
  filled_at_ = now;
}

// Among many senders a share may be a fraction of a place, which is rounded at random.
void Dispatcher::Budget::resize(double size, double rounding, Instant now) {
  refill(now);
  size = std::floor(size + rounding);
  const double growth = std::max(0.0, size - std::exchange(size_, size));
  left_ = std::clamp(left_ + growth, -size, depth());
}

std::optional<Duration> Dispatcher::Budget::next_token(Duration timeout, Instant now) {
  refill(now);
  if (size_ == 0) return std::nullopt;
  const Duration wait = from_seconds(std::max(0.0, (1 - left_) / size_));
  return wait > timeout ? std::nullopt : std::optional(wait);
}

std::optional<Duration> Dispatcher::Budget::take(Duration timeout, Instant now) {
  const std::optional<Duration> wait = next_token(timeout, now);
  if (wait) --left_;
  return wait;
}

void Dispatcher::WeightedEdges::add(const Target& target, double weight) {
  if (weight == 0) return;
  targets.push_back(target);
  sums.push_back(total() + weight);
}

// Whether all of its vacant places are held for other channels.
bool Dispatcher::Target::keeps_from(ChannelMark reserve) const {
  return figures != nullptr && figures->held && figures->vacancy().room_for(reserve) == 0;
}

const Dispatcher::Target* Dispatcher::WeightedEdges::pick(const Constraints& constraints,
                                                          ChannelMark reserve) {
  constexpr std::size_t kMostTries = 16;
  const std::size_t first = std::ranges::upper_bound(sums, advance(cursor) * total()) - sums.begin();
  for (std::size_t i = 0, tries = 0; i < targets.size() && tries < kMostTries; ++i) {
    const Target& target = targets[(first + i) % targets.size()];
    if (target.keeps_from(reserve)) continue;
    if (constraints.allow(*target.listing, target.id)) return &target;
    ++tries;
  }
  return nullptr;
}

void Dispatcher::Site::take_over(const Site& before) {
  Site next = before;
  next.name = name;
  next.listing = listing;
  next.members = std::move(members);
  next.named = std::move(named);
  next.overflow = std::move(overflow);
  next.point = point;
  next.is_alive = false;
  next.free = 0;
  next.vacant = {};
  next.alive.clear();
  next.for_newcomers = {.cursor = before.for_newcomers.cursor};
  next.for_the_patient = {.cursor = before.for_the_patient.cursor};
  next.hosts.clear();
  for (const Host& host : before.hosts) {
    const auto same = std::ranges::lower_bound(next.named, host.target.id, {}, &Target::id);
    if (same != next.named.end() && same->id == host.target.id)
      next.hosts.push_back({*same, host.spare, host.is_leaving});
  }
  *this = std::move(next);
}

void Dispatcher::reconfigure(std::shared_ptr<const Directory> directory, const Self& self) {
  std::map<std::string, Site, std::less<>> sites;
  auto locator = std::make_shared<const Locator>(*directory, self.addresses);
  if (locator->is_blank()) locator = nullptr;
  bool has_exclusive_sites = false;
  for (const auto& [name, listing] : *directory) {
    Site& site = sites[name];
    site.name = name;
    site.listing = &listing;
    site.hash = Digest::of(name).prefix();
    for (const EdgeListing& edge : listing.edges) {
      const EdgeId id = site.members.emplace_back(edge_id(edge.name));
      if (edge.has_own_name() && edge.name != self.name) site.named.push_back({&edge, id});
    }
    std::ranges::sort(site.members);
    std::ranges::sort(site.named, {}, &Target::id);
    if (listing.settings.overflow) {
      site.overflow.emplace();
      for (const std::string& other : *listing.settings.overflow) site.overflow->push_back(&sites[other]);
    }
    if (listing.settings.location) site.point.emplace(*listing.settings.location);
    has_exclusive_sites |= listing.settings.exclusive;
  }

  const std::scoped_lock lock(mutex_, locator_mutex_);
  for (auto& [name, site] : sites) {
    if (const Site* before = site_named(name)) site.take_over(*before);
  }
  std::swap(directory_, directory);
  std::swap(sites_, sites);
  std::swap(locator_, locator);
  has_exclusive_sites_ = has_exclusive_sites;
  has_last_resorts_ = std::ranges::any_of(
      sites_, [](const auto& site) { return site.second.overflow && !site.second.is_confined(); });
  has_confined_sites_ =
      std::ranges::any_of(sites_, [](const auto& site) { return site.second.is_confined(); });
  const auto own = sites_.find(self.site);
  own_site_ = own == sites_.end() ? nullptr : &own->second;
  routers_ = self.routers;
  live_sites_.clear();
  apply_places(1);
}

void Dispatcher::update(Places places, std::uint64_t random, Instant now) {
  const std::lock_guard lock(mutex_);
  std::swap(places_, places);
  updated_at_ = now;
  apply_places(random);
}

void Dispatcher::apply_places(std::uint64_t random) {
  const Instant now = updated_at_;
  std::minstd_rand dice(random);
  const auto roll = [&] { return std::uniform_real_distribution<>()(dice); };
  for (Site* site : std::exchange(live_sites_, {})) {
    site->free = 0;
    site->vacant = {};
    site->alive.clear();
    site->is_alive = false;
  }
  open_sites_.clear();
  for_viewers_ = {.cursor = for_viewers_.cursor};
  totals_ = {};
  vacant_in_open_sites_ = vacant_in_all_sites_ = {};
  free_in_all_sites_ = 0;

  double senders = 0;
  for (const SitePlaces& told : places_) senders += told.redirecting;
  for (const SitePlaces& told : places_) {
    const auto found = sites_.find(told.site);
    if (found == sites_.end() || found->second.listing == nullptr) continue;
    Site& site = found->second;
    if (site.for_newcomers.cursor == 0) site.for_newcomers.cursor = roll();
    update_site(site, told);
    // Edges share with the others that are redirecting. A router takes twice its share, as some may be down.
    double sharing = &site == own_site_ ? told.redirecting : senders;
    if (own_site_ == nullptr) sharing = static_cast<double>(routers_) / 2;
    if (own_site_ == nullptr || &site == own_site_) update_boost(site, told, now);
    site.budget.resize(site.boost * site.free / std::max(1.0, sharing), roll(), now);
    const Vacancy whole = std::exchange(site.vacant, {});
    site.sharing = std::max(1.0, sharing);
    site.vacant.add(whole, 1 / site.sharing);
    vacant_in_all_sites_.add(whole);
    free_in_all_sites_ += site.free;
    if (!site.listing->settings.exclusive) vacant_in_open_sites_.add(site.vacant);
    site.turns.resize(2 * site.boost * site.free, 0, now);
    live_sites_.push_back(&site);
    if (!site.listing->settings.exclusive) open_sites_.push_back(&site);
    totals_ = {totals_.sites + 1, totals_.edges + told.edges.size(), totals_.free + told.free};
  }
  moves_.resize(moves_a_second(for_viewers_.total(), senders_in_site_), 0, now);
}

// Newcomers are sent at the full rate, and yet hardly any arrive: then they are no players, and need no
// places.
void Dispatcher::update_boost(Site& site, const SitePlaces& places, Instant now) {
  constexpr Duration kTimeToArrive = 400ms;
  constexpr Duration kBoostLasts = 3s;
  constexpr double kStep = 8;
  constexpr double kMostBoost = 1e5;
  double arriving = 0;
  std::uint32_t age_ms = 0;
  for (const EdgePlaces& edge : places.edges) {
    arriving += edge.arriving;
    age_ms = std::max(age_ms, edge.age_ms);
  }
  if (now > site.queued_at + kTimeToArrive) site.queued_since.reset();
  if (20 * arriving >= site.free) {
    site.boost = 1;
  } else if (site.queued_since &&
             now > *site.queued_since + kTimeToArrive + std::chrono::milliseconds(age_ms)) {
    site.boost = std::min(kStep * site.boost, kMostBoost);
    site.queued_since.reset();
  } else if (site.boost > 1 && now > site.queued_at + kBoostLasts) {
    site.boost = std::max(1.0, site.boost / 2);
    site.queued_at = now - kTimeToArrive;
  }
}

void Dispatcher::update_site(Site& site, const SitePlaces& places) {
  site.for_newcomers = {.cursor = site.for_newcomers.cursor};
  site.for_the_patient = {};
  site.is_alive = true;
  site.alive_at = updated_at_;
  site.silent = places.silent.value_or(std::vector<EdgeId>());
  site.spare = static_cast<double>(places.spare);
  site.hosts.clear();
  // The site's own name would lead a viewer back to the edge that it is at.
  const bool by_site_name = &site != own_site_ && !site.listing->settings.url.empty();
  std::size_t late = 0;
  site.at_edges = {};
  site.spare_at_edges = 0;
  for (const EdgePlaces& edge : places.edges) {
    site.at_edges.add(edge.vacancy());
    site.spare_at_edges += edge.spare;
    late += edge.condition == Condition::kLate ? 1 : 0;
    const auto target = std::ranges::lower_bound(site.named, edge.id, {}, &Target::id);
    const bool is_named = target != site.named.end() && target->id == edge.id;
    if (is_named || by_site_name) site.vacant.add(edge.vacancy());
    if (!is_named) continue;
    site.hosts.push_back({*target, static_cast<double>(edge.spare), edge.is_leaving.has_value()});
    site.for_newcomers.add({target->listing, target->id, &edge}, edge.free);
    site.for_the_patient.add({target->listing, target->id, &edge}, edge.vacant);
    if (&site != own_site_) continue;
    site.alive.push_back(*target);
    for_viewers_.add(*target, edge.spare);
  }
  if (&site == own_site_) {
    const std::size_t short_of_room = std::ranges::count(places.edges, 0U, &EdgePlaces::spare);
    const bool half_is_short = short_of_room > 1 && 2 * short_of_room >= places.edges.size();
    half_short_since_ = half_is_short ? std::optional(half_short_since_.value_or(updated_at_)) : std::nullopt;
    senders_in_site_ = places.redirecting;
  }
  site.late = 2 * late > places.edges.size();
  site.free = by_site_name ? static_cast<double>(places.free) : site.for_newcomers.total();
}

Choice Dispatcher::place_newcomer(const Newcomer& newcomer, Instant now) {
  const Whereabouts viewer = locate(newcomer.address, &Locator::locate);
  const std::lock_guard lock(mutex_);
  // A full fleet's refusals must not each search it.
  if (vacant_in_all_sites_.room_for(newcomer.reserve) == 0 &&
      (free_in_all_sites_ == 0 || !vacant_in_all_sites_.held.empty()))
    return {};
  // One who is listed may wait where too many do already, but only if no site is left where fewer do.
  Newcomer trying = newcomer;
  trying.is_listed = false;
  trying.goes_beyond_overflow = is_running_out_of_hops(newcomer);
  Choice choice = try_ever_longer(trying, viewer, now);
  const bool has_gone_beyond = std::exchange(trying.goes_beyond_overflow, true);
  if (!is_made(choice) && has_last_resorts_ && !has_gone_beyond)
    choice = try_ever_longer(trying, viewer, now);
  if (is_made(choice) || !newcomer.is_listed || !newcomer.may_wait_long) return choice;
  trying.is_listed = true;
  return try_sites(trying, viewer, kWithoutTurn, false, now);
}

Choice Dispatcher::try_ever_longer(const Newcomer& newcomer, const Whereabouts& viewer, Instant now) {
  if (newcomer.must_wait)
    return newcomer.may_wait_long ? try_sites(newcomer, viewer, kWithoutTurn, false, now) : Choice{};
  // A site's last places are promised by all of its edges at once. Whoever has missed two tries elsewhere.
  if (own_site_ != nullptr && has_missed_twice(newcomer)) {
    Newcomer elsewhere = newcomer;
    elsewhere.avoids_sites_tried = true;
    if (Choice choice = try_sites(elsewhere, viewer, kLongWait, false, now); is_made(choice)) return choice;
  }
  for (const bool late : {false, true}) {
    for (const Duration timeout : {kShortWait, kLongWait}) {
      if (Choice choice = try_sites(newcomer, viewer, timeout, late, now); is_made(choice)) return choice;
    }
  }
  return newcomer.may_wait_long ? try_sites(newcomer, viewer, kWithoutTurn, false, now) : Choice{};
}

bool Dispatcher::is_avoided(const Site& site, const Newcomer& newcomer) const {
  return newcomer.avoids_sites_tried &&
         (&site == own_site_ ||
          std::ranges::any_of(newcomer.constraints.passed, [&](EdgeId id) { return site.has(id); }));
}

Choice Dispatcher::try_sites(const Newcomer& newcomer, const Whereabouts& viewer, Duration timeout, bool late,
                             Instant now) {
  Choice choice;
  const auto offer = [&](std::span<Site* const> sites, Reason /*reason*/) {
    choice = try_by_weight(sites, newcomer, timeout, late, now);
    return is_made(choice);
  };
  offer_in_order(newcomer, viewer, std::ref(offer));
  return choice;
}

// Among the sites that could take this newcomer. Nobody can check a site's claim, so its share of the free
// places counts only up to its share of the listed edges. What that leaves over is dealt by listed edges. A
// site with the share f of the edges is thus drawn f * (2 - f) of the time at most, whatever it reports.
// That favours sites that are nearly full, so a newcomer who is running out of hops goes by free places
// alone.
std::size_t Dispatcher::draw_site(std::span<Site* const> sites, const Newcomer& newcomer, Duration timeout,
                                  bool late, Instant now) {
  // A site's last places are often gone by the time that a newcomer comes, so they count as fewer edges.
  const auto edges_of = [](const Site* site) {
    return std::min(static_cast<double>(site->listing->edges.size()), site->free / kPlacesOfEdgeWithRoom);
  };
  double free = 0;
  double edges = 0;
  for (Site* site : sites) {
    const bool has_token = newcomer.has_waited ? site->turns.next_token(0s, now).has_value()
                                               : site->budget.next_token(timeout, now).has_value();
    site->weight = site->late == late && has_token && !is_avoided(*site, newcomer) ? site->free : 0;
    free += site->weight;
    edges += site->weight > 0 ? edges_of(site) : 0;
  }
  double left_over = 1;
  for (Site* site : sites) {
    if (site->weight == 0) continue;
    site->weight = std::min(site->weight / free, has_missed_twice(newcomer) ? 1 : edges_of(site) / edges);
    left_over -= site->weight;
  }
  double rest = advance(cursor_);
  for (std::size_t i = 0; i < sites.size(); ++i) {
    if (sites[i]->weight > 0) rest -= sites[i]->weight + left_over * edges_of(sites[i]) / edges;
    if (rest < 0) return i;
  }
  return 0;
}

Choice Dispatcher::try_by_weight(std::span<Site* const> sites, const Newcomer& newcomer, Duration timeout,
                                 bool late, Instant now) {
  if (sites.empty()) return {};
  const std::size_t first =
      sites.size() == 1 || timeout == kWithoutTurn ? 0 : draw_site(sites, newcomer, timeout, late, now);
  for (std::size_t i = 0; i < sites.size(); ++i) {
    Site& site = *sites[(first + i) % sites.size()];
    if (Choice choice = try_site(site, newcomer, timeout, late, now); is_made(choice)) return choice;
  }
  return {};
}

Choice Dispatcher::try_site(Site& site, const Newcomer& newcomer, Duration timeout, bool late, Instant now) {
  if (timeout == kWithoutTurn) return wait_without_turn(site, newcomer, now);
  if (site.free == 0 || site.late != late || is_avoided(site, newcomer)) return {};
  if (!site.vacant.held.empty() && site.vacant.room_for(newcomer.reserve) == 0) return {};
  const double cursor = site.for_newcomers.cursor;
  const Target* target = site.for_newcomers.pick(newcomer.constraints, newcomer.reserve);
  if (target == nullptr && !can_go_by_name(site, newcomer.constraints)) return {};
  const std::optional<Duration> wait =
      newcomer.has_waited ? site.turns.take(0s, now) : site.budget.take(timeout, now);
  if (wait == 0s) return {destination(site, target)};
  site.for_newcomers.cursor = cursor;
  site.queued_since = site.queued_since.value_or(now);
  site.queued_at = now;
  return {.wait = wait.value_or(0s)};
}

bool Dispatcher::can_go_by_name(const Site& site, const Constraints& constraints) const {
  const std::string& url = site.listing->settings.url;
  return &site != own_site_ && !url.empty() && (constraints.secure != true || is_https(url));
}

// Each of those who wait asks once in a period.
Choice Dispatcher::wait_without_turn(Site& site, const Newcomer& newcomer, Instant now) const {
  const double room = site.vacant.room_for(newcomer.reserve);
  if (room == 0) return {};
  if (site.for_the_patient.pick(newcomer.constraints, newcomer.reserve) == nullptr &&
      !can_go_by_name(site, newcomer.constraints))
    return {};
  if (now >= site.counted_since + kShortWait) {
    site.counted_since = now;
    site.without_turn = {};
  }
  double& waiting = site.without_turn[newcomer.reserve != 0 ? 1 : 0];
  // A crowd may all come to one router, and holding too many only makes their refusals late.
  // Among many edges, each one's share is a fraction of a place.
  const double most = own_site_ == nullptr ? std::round(room * site.sharing) : std::ceil(room);
  if (waiting + 1 > most && !newcomer.is_listed) return {};
  ++waiting;
  return {.wait = kShortWait, .is_turn = false};
}

Destination Dispatcher::destination(const Site& site, const Target* target) const {
  return {{directory_, site.listing},
          target != nullptr ? target->listing : nullptr,
          target != nullptr ? target->id : 0,
          site.name};
}

Dispatcher::Totals Dispatcher::totals() const {
  const std::lock_guard lock(mutex_);
  return totals_;
}

}  // namespace tidewave::overload
