#include "edge/redirect/balancer.h"

#include <cmath>

#include "overload/routing/move_pace.h"
#include "overload/tuning.h"

namespace tidewave::edge {
namespace {

constexpr Duration kRecently = 1s;
constexpr double kRateSeconds = 0.4;
constexpr Duration kPromiseRemembered = 2s;
// An edge that has just had too many viewers takes none over, or they would be passed to and fro.
constexpr Duration kRestAfterExcess = 10s;
// Longer than any player takes between reloads.
constexpr Duration kMoveRemembered = 60s;
constexpr Duration kAnswerCountsFor = 10s;

std::uint32_t narrow(double count) {
  return static_cast<std::uint32_t>(std::clamp(std::ceil(count), 0.0, 1e8));
}

overload::Condition condition_of(const Room& room) {
  if (room.late) return overload::Condition::kLate;
  return room.unvisited ? overload::Condition::kUnvisited : overload::Condition::kWell;
}

}  // namespace

void Balancer::reconfigure(const Configuration& configuration) {
  id_ = overload::edge_id(configuration.name);
  is_router_ = configuration.site.empty();
  dispatcher_.reconfigure(configuration.directory, {configuration.name, configuration.site,
                                                    configuration.routers, configuration.addresses});
  const std::lock_guard lock(mutex_);
  site_ = configuration.site;
}

void Balancer::follow(const overload::PlacesTable& places, Reachability& reachability, std::uint64_t random,
                      Instant now) {
  if (std::exchange(followed_, places.revision()) == places.revision()) return;
  if (!is_router_ && (has_cutoffs_ || !places.cutoffs().is_empty())) {
    const std::lock_guard lock(mutex_);
    cutoffs_ = std::make_shared<const overload::Cutoffs>(places.cutoffs());
    has_cutoffs_ = !cutoffs_->is_empty();
  }
  // An edge that sends nobody away has no need to call the others.
  const bool sends_viewers = is_router_ || is_moving() || now < turned_away_at_ + kMoveRemembered;
  {
    const std::lock_guard lock(mutex_);
    for (const std::string& url : std::exchange(hosts_wanted_, {})) reachability.note_host(url);
    answering_hosts_ = reachability.answering_hosts();
    if (sends_viewers) {
      for (const std::string& url : std::exchange(sent_to_, {})) reachability.note_sent_to(url);
    }
  }
  if (!sends_viewers) return dispatcher_.update(places.live(), random, now);
  dispatcher_.update(reachability.filter(places.live()), random, now);
}

void Balancer::report(const Room& room, overload::PlacesTable& places, Instant now) {
  const double elapsed = to_seconds(now - std::exchange(reported_at_, now));
  const double arrived = arrived_.exchange(0);
  arriving_ = arriving_ * std::exp(-elapsed / kRateSeconds) + arrived / kRateSeconds;
  // If newcomers who were redirected here find no room, this edge reports less of it.
  const double keep = std::exp(-elapsed / to_seconds(kPromiseRemembered));
  promises_ = promises_ * keep + arrived;
  broken_promises_ = broken_promises_ * keep + sent_here_in_vain_.exchange(0);
  const double kept = 1 - std::min(promises_, broken_promises_) / (promises_ + overload::kFewestVotes);
  if (room.excess > 0 || room.to_shed > 0) had_excess_at_ = now;
  if (turned_away_.exchange(0) > 0) turned_away_at_ = now;
  const std::size_t spare = now < had_excess_at_ + kRestAfterExcess ? 0 : room.spare;
  places.report({.id = id_,
                 .free = narrow(kept * static_cast<double>(room.free)),
                 .spare = narrow(static_cast<double>(spare)),
                 .redirecting = now < std::max(turned_away_at_, had_excess_at_) + kRecently,
                 .condition = condition_of(room),
                 .arriving = narrow(std::round(room.share_that_plays * arriving_)),
                 .vacant = narrow(static_cast<double>(room.vacant)),
                 .census = room.census,
                 .held = room.held.empty() ? std::nullopt : std::optional(room.held),
                 .is_leaving = room.is_leaving ? std::optional(true) : std::nullopt},
                now);

  const std::lock_guard lock(mutex_);
  excess_ = room.excess;
  to_shed_ = room.to_shed;
  to_take_back_ = spare;
  is_over_max_viewers_ = room.is_over_max_viewers;
  if (now - swept_at_ >= kMoveRemembered / 4) {
    swept_at_ = now;
    boost::unordered::erase_if(
        moves_, [&](const auto& move) { return now - move.second.asked_at > kMoveRemembered; });
  }
  is_moving_ = excess_ > 0 || to_shed_ > 0 || !moves_.empty();
}

std::shared_ptr<const overload::Cutoffs> Balancer::cutoffs() {
  if (!has_cutoffs_.load(std::memory_order_relaxed)) return nullptr;
  const std::lock_guard lock(mutex_);
  return cutoffs_;
}

void Balancer::note_turned_away(bool was_sent_here) {
  ++turned_away_;
  if (was_sent_here) ++sent_here_in_vain_;
}

void Balancer::note_sent_to(const overload::Destination& destination) {
  std::string url = url_of(destination);
  const std::lock_guard lock(mutex_);
  sent_to_.insert(std::move(url));
}

std::optional<overload::Destination> Balancer::moved_to(const overload::Guest& session, std::string_view home,
                                                        Instant now) {
  const std::lock_guard lock(mutex_);
  const auto known = moves_.find(session.lot);
  if (known == moves_.end()) return std::nullopt;
  const Move& move = known->second;
  // Its host can neither lower it nor send it back.
  if (!move.site.empty() && to_take_back_ > 0 && !dispatcher_.has_spare_place(move.site)) {
    --to_take_back_;
    moves_.erase(known);
    return std::nullopt;
  }
  auto destination = move.site.empty()
                         ? dispatcher_.find(move.to, session.constraints)
                         : if_it_answers(dispatcher_.find_guest(move.site, move.to, session), now);
  // If the edge that it was moved to has died, it is placed again: this one is still over its limit.
  if (!destination) destination = dispatcher_.place_viewer(session.constraints, now);
  if (!destination && !move.site.empty())
    destination = if_it_answers(dispatcher_.place_guest(session, home, now), now);
  if (destination) {
    remember(session.lot, *destination, now);
  } else {
    moves_.erase(known);
  }
  return destination;
}

std::optional<overload::Destination> Balancer::move(const overload::Guest& session, std::string_view home,
                                                    Duration round_trip, Instant now) {
  const std::lock_guard lock(mutex_);
  auto destination =
      excess_ > 0 ? dispatcher_.place_viewer(session.constraints, now, is_over_max_viewers_) : std::nullopt;
  if (!destination && to_shed_ > 0 && round_trip <= overload::kLongestTripToShed)
    destination = if_it_answers(dispatcher_.place_guest(session, home, now), now);
  if (!destination) return std::nullopt;
  for (std::size_t* left : {&excess_, &to_shed_}) *left -= *left > 0 ? 1 : 0;
  remember(session.lot, *destination, now);
  return destination;
}

// It is asked from now on, so the viewers who come next can go there.
std::optional<overload::Destination> Balancer::if_it_answers(std::optional<overload::Destination> host,
                                                             Instant now) {
  if (!host || !answering_hosts_) return host;
  const auto answer = answering_hosts_->find(*hosts_wanted_.insert(url_of(*host)).first);
  if (answer == answering_hosts_->end() || now >= answer->second + kAnswerCountsFor) return std::nullopt;
  return host;
}

void Balancer::remember(SessionId session, const overload::Destination& to, Instant now) {
  moves_[session] = {to.id, to.site_name == site_ ? "" : std::string(to.site_name), now};
}

void Balancer::forget(SessionId session) {
  const std::lock_guard lock(mutex_);
  moves_.erase(session);
}

void Balancer::set_cdn_health(CdnHealth health) {
  const std::lock_guard lock(mutex_);
  cdn_health_ = std::move(health);
}

CdnHealth Balancer::cdn_health() {
  was_asked_about_cdns_ = true;
  const std::lock_guard lock(mutex_);
  return cdn_health_;
}

void Balancer::set_backup_sites(std::vector<overload::Destination> backup_sites) {
  const std::lock_guard lock(mutex_);
  backup_sites_ = std::move(backup_sites);
}

// Each of a session's requests goes to the same one.
std::optional<overload::Destination> Balancer::backup_site(const overload::Guest& guest) {
  const std::lock_guard lock(mutex_);
  for (std::size_t i = 0; i < backup_sites_.size(); ++i) {
    const overload::Destination& to = backup_sites_[(guest.lot + i) % backup_sites_.size()];
    const bool fits = to.edge != nullptr
                          ? guest.constraints.allow(*to.edge, to.id)
                          : guest.constraints.secure != true || overload::is_https(to.site->settings.url);
    if (fits && dispatcher_.is_open_to(to.site_name, guest.address.value_or(IpAddress()))) return to;
  }
  return std::nullopt;
}

}  // namespace tidewave::edge
