#include "overload/admission/session_table.h"

#include <algorithm>
#include <cmath>

#include "overload/tuning.h"

namespace tidewave::overload {
namespace {

// A newcomer fills its buffer at once, which costs as much as playing for this long.
constexpr Duration kJoinCost = 3s;
// A session that has given up its place, and yet plays on, cannot do so again for this long.
constexpr Duration kGivenUpFor = 3min;
// Bookings keep nobody out while less than this share of them is used.
constexpr double kSeldomUsed = 0.25;
// Retry-After is between 2 s and a quarter of this, and all of it while refusals exceed the rate below.
constexpr Duration kLongestRetry = 60s;
constexpr double kRetriesPerViewerSecond = 0.03;

}  // namespace

double SessionTable::places_taken() const {
  return static_cast<double>(viewers_.size()) + likely_to_play_ * static_cast<double>(bookings_.size());
}

void SessionTable::set_reserves(std::vector<Reserve> reserves) {
  const std::lock_guard lock(mutex_);
  reserves_ = std::move(reserves);
}

// An edge that has met no limit shares out as many places as it may claim.
std::vector<HeldPlaces> SessionTable::held_of(double places) const {
  places = std::min(places, places_taken() + kMostFree);
  std::vector<HeldPlaces> held;
  for (const Reserve& reserve : reserves_) {
    const auto found = counts_.find(reserve.channel);
    const Count count = found == counts_.end() ? Count{} : found->second;
    const double taken =
        static_cast<double>(count.viewers) + likely_to_play_ * static_cast<double>(count.bookings);
    constexpr double kRoundingError = 1e-6;
    if (const double unused = std::ceil(reserve.share * places - taken - kRoundingError); unused > 0)
      held.push_back({reserve.channel, static_cast<std::uint32_t>(unused)});
  }
  return held;
}

double SessionTable::held_against(ChannelMark channel) const {
  double places = 0;
  for (const HeldPlaces& held : held_of(allowance_.places)) {
    if (held.channel == channel) return 0;
    places += held.places;
  }
  return places;
}

void SessionTable::forget(const Viewer& viewer) {
  --counts_[viewer.channel].viewers;
}

void SessionTable::forget(const Booking& booking) {
  --counts_[booking.channel].bookings;
}

Verdict SessionTable::admit(SessionId newcomer, Duration waited, bool was_redirected, Instant now,
                            ChannelMark channel) {
  const std::lock_guard lock(mutex_);
  // Long enough for the bookings that are in its way to be used or to lapse.
  const Verdict::Answer later = waited < kLongestSilence ? Verdict::kWait : Verdict::kFull;
  const double held = held_against(channel);
  const double places =
      held == 0 ? allowance_.places : std::min(allowance_.places, places_taken() + kMostFree) - held;
  const Limit limit = held > 0 && places_taken() < allowance_.places ? Limit::kReserve : allowance_.limit;
  if (static_cast<double>(viewers_.size()) >= places) {
    const bool is_measured = allowance_.limit == Limit::kProcessor || allowance_.limit == Limit::kLink;
    const bool is_refusing_many = retries_booked_until_ > now + kRecent;
    return {is_measured && !is_refusing_many ? later : Verdict::kFull, limit};
  }
  const double joining = joins_ * to_seconds(kJoinCost) / to_seconds(kFirstRequest);
  const bool is_booked_out = places_taken() >= places;
  if (is_booked_out || places_taken() + joining >= allowance_.places_while_joining) {
    held_up_at_ = now;
    // A rush can make a newcomer wait, but only a queue keeps it out. Nor do bookings that are seldom used.
    const bool is_kept_out = (is_booked_out && likely_to_play_ >= kSeldomUsed) || allowance_.is_rush_unsafe;
    if (later == Verdict::kWait || is_kept_out)
      return {later, is_booked_out ? limit : allowance_.joining_limit};
  }
  const auto [booking, is_new] = bookings_.try_emplace(newcomer);
  if (!is_new) forget(booking->second);
  booking->second = {now, channel, was_redirected};
  ++counts_[channel].bookings;
  joins_ += likely_to_play_;
  return {};
}

bool SessionTable::is_booked(SessionId newcomer) const {
  const std::lock_guard lock(mutex_);
  return bookings_.contains(newcomer);
}

void SessionTable::doubt(SessionId newcomer) {
  const std::lock_guard lock(mutex_);
  if (const auto booking = bookings_.find(newcomer); booking != bookings_.end())
    booking->second.is_doubted = true;
}

void SessionTable::note_arrival(Duration queued, Instant now) {
  const std::lock_guard lock(mutex_);
  queued_in_a_row_ = queued >= kRecent ? queued_in_a_row_ + 1 : 0;
  arrived_at_ = now;
}

bool SessionTable::newcomers_queue(Instant now) const {
  const std::lock_guard lock(mutex_);
  return queued_in_a_row_ >= kFewestViewers && now - arrived_at_ < kRecent;
}

Duration SessionTable::refuse(Instant now) {
  const std::lock_guard lock(mutex_);
  refused_at_ = now;
  const double rate = kRetriesPerViewerSecond * static_cast<double>(std::max(kCrowd, viewers_.size()));
  const Duration booked = std::max(retries_booked_until_, now) - now + from_seconds(1 / rate);
  retries_booked_until_ = now + std::min(booked, kCooldown / 2);
  return std::clamp(from_seconds(to_seconds(kLongestRetry) * to_seconds(booked) / to_seconds(kCooldown / 2)),
                    kLongestRetry / 4, kLongestRetry);
}

bool SessionTable::refuses(Instant now) const {
  const std::lock_guard lock(mutex_);
  return now - kLongestRetry / 4 < refused_at_;
}

void SessionTable::learn(double& share, bool played) {
  share = std::lerp(share, played ? 1.0 : 0.0, 1 / kFewestVotes);
}

std::size_t SessionTable::note(std::span<const SessionActivity> activities, Instant now) {
  const std::lock_guard lock(mutex_);
  std::size_t guests = 0;
  for (const SessionActivity& activity : activities) {
    const Instant leaves = now + activity.linger;
    if (activity.is_segment) {
      if (moved_at_.contains(activity.session)) continue;
      const auto [viewer, is_new] = viewers_.try_emplace(activity.session);
      if (is_new || viewer->second.channel != activity.channel) {
        if (!is_new) forget(viewer->second);
        ++counts_[activity.channel].viewers;
      }
      viewer->second = {leaves, activity.channel, activity.live_end, viewer->second.can_move};
      const auto booking = is_new ? bookings_.find(activity.session) : bookings_.end();
      guests += is_new && booking == bookings_.end() ? 1 : 0;
      if (booking == bookings_.end()) continue;
      learn(likely_to_play_, true);
      if (booking->second.was_redirected) learn(redirected_that_play_, true);
      forget(booking->second);
      bookings_.erase(booking);
    } else if (const auto viewer = viewers_.find(activity.session); viewer != viewers_.end()) {
      // Reloads keep a place only while there is nothing new to fetch, as when the stream pauses.
      if (activity.live_end <= viewer->second.live_end + 1) viewer->second.leaves = leaves;
    } else if (const auto booking = bookings_.find(activity.session); booking != bookings_.end()) {
      booking->second.has_playlist = true;
    }
  }
  return guests;
}

void SessionTable::leave(SessionId session) {
  const std::lock_guard lock(mutex_);
  const auto remove = [&](auto& table) {
    const auto found = table.find(session);
    if (found == table.end()) return;
    forget(found->second);
    table.erase(found);
  };
  remove(viewers_);
  remove(bookings_);
}

void SessionTable::release(SessionId session, Instant now) {
  leave(session);
  const std::lock_guard lock(mutex_);
  moved_at_[session] = now;
}

void SessionTable::note_closed(SessionId session, Subscriber subscriber, Instant until) {
  const std::lock_guard lock(mutex_);
  const auto viewer = viewers_.find(session);
  if (viewer == viewers_.end()) return;
  viewer->second.leaves = std::min(viewer->second.leaves, until);
  const auto [closed, is_new] = closed_.try_emplace(subscriber);
  if (is_new || closed->second.session != 0) closed->second = {session, viewer->second.leaves};
}

void SessionTable::reclaim(Subscriber subscriber) {
  const std::lock_guard lock(mutex_);
  const auto closed = closed_.find(subscriber);
  const auto viewer = closed == closed_.end() ? viewers_.end() : viewers_.find(closed->second.session);
  // It may have asked for more since.
  if (viewer == viewers_.end() || viewer->second.leaves != closed->second.until) return;
  closed->second.session = 0;
  forget(viewer->second);
  viewers_.erase(viewer);
}

SessionTable::Outcome SessionTable::hand_on(const Handover& handover, Instant now) {
  const std::lock_guard lock(mutex_);
  const auto viewer = viewers_.find(handover.place);
  if (viewer == viewers_.end() || !given_up_at_.try_emplace(handover.token, now).second)
    return Outcome::kNoPlace;
  forget(viewer->second);
  if (!handover.may_keep || (!handover.is_renewal && held_against(handover.channel) > 0)) {
    viewers_.erase(viewer);
    return Outcome::kFreed;
  }
  viewer->second.leaves = now + kLinger;
  viewer->second.channel = handover.channel;
  ++counts_[handover.channel].viewers;
  return Outcome::kKept;
}

bool SessionTable::counts(SessionId session) const {
  const std::lock_guard lock(mutex_);
  return viewers_.contains(session);
}

void SessionTable::note_mobility(SessionId session, bool can_move) {
  const std::lock_guard lock(mutex_);
  if (const auto viewer = viewers_.find(session); viewer != viewers_.end())
    viewer->second.can_move = can_move;
}

double SessionTable::share_that_cannot_move() const {
  const std::lock_guard lock(mutex_);
  return cannot_move_;
}

void SessionTable::begin_with(const Allowance& allowance) {
  const std::lock_guard lock(mutex_);
  allowance_ = allowance;
}

void SessionTable::allow(const Allowance& allowance, Instant now) {
  const std::lock_guard lock(mutex_);
  allowance_ = allowance;
  if (now >= period_ends_) {
    most_places_ = {0, most_places_[0]};
    period_ends_ = now + kTrendWindow;
  }
  most_places_[0] = std::max(most_places_[0], allowance.places);
  joins_ *= std::exp(-to_seconds(now - std::exchange(allowed_at_, now)) / to_seconds(kFirstRequest));
  // Unused bookings count against later ones only if they have been in somebody's way.
  const bool were_in_the_way = held_up_at_ > now - kFirstRequest && !allowance.has_queue;
  boost::unordered::erase_if(bookings_, [&](const auto& entry) {
    const bool may_be_slow = !entry.second.is_doubted || entry.second.has_playlist || allowance.has_queue ||
                             allowance.is_rush_unsafe;
    const bool lapsed = now - entry.second.made >= (may_be_slow ? kReaction : kFirstRequest);
    if (lapsed && were_in_the_way) learn(likely_to_play_, false);
    if (lapsed && entry.second.was_redirected && !allowance.has_queue) learn(redirected_that_play_, false);
    if (lapsed) forget(entry.second);
    return lapsed;
  });
  if (now - swept_at_ < kLoadWindow) return;
  swept_at_ = now;
  boost::unordered::erase_if(given_up_at_,
                             [&](const auto& given) { return now - given.second > kGivenUpFor; });
  boost::unordered::erase_if(closed_, [&](const auto& closed) { return closed.second.until <= now; });
  boost::unordered::erase_if(moved_at_, [&](const auto& moved) { return now - moved.second > kTrendWindow; });
  boost::unordered::erase_if(viewers_, [&](const auto& viewer) {
    const bool has_left = viewer.second.leaves <= now;
    if (has_left) forget(viewer.second);
    return has_left;
  });
  boost::unordered::erase_if(
      counts_, [](const auto& count) { return count.second.viewers + count.second.bookings == 0; });
  double sampled = 0;
  double staying = 0;
  for (const auto& [session, viewer] : viewers_) {
    sampled += viewer.can_move.has_value() ? 1 : 0;
    staying += viewer.can_move.value_or(true) ? 0 : 1;
  }
  cannot_move_ = staying / std::max(1.0, sampled);
}

std::size_t SessionTable::viewers() const {
  const std::lock_guard lock(mutex_);
  return viewers_.size();
}

bool SessionTable::is_empty() const {
  const std::lock_guard lock(mutex_);
  return viewers_.empty() && bookings_.empty();
}

double SessionTable::free_places() const {
  const std::lock_guard lock(mutex_);
  const double joining = (allowance_.places_while_joining - places_taken()) / to_seconds(kJoinCost);
  const double proven = allowance_.first_offer + 2 * joins_ / to_seconds(kFirstRequest);
  return std::max(0.0, std::min({allowance_.places - places_taken(), joining, proven}));
}

double SessionTable::vacant_places() const {
  const std::lock_guard lock(mutex_);
  return std::max(0.0, allowance_.places - places_taken());
}

double SessionTable::hoped_for_places() const {
  const double lately = std::ranges::max(most_places_);
  const bool have_collapsed = allowance_.limit == Limit::kProcessor && 2 * allowance_.places < lately;
  const double places = have_collapsed ? lately : allowance_.places;
  // An edge whose reserves keep it quiet would never put its guess to the test.
  const double held = held_against(0);
  return held == 0 || places_taken() + held < places ? std::max(places, allowance_.possible_places) : places;
}

double SessionTable::places_worth_waiting_for() const {
  const std::lock_guard lock(mutex_);
  return std::max(0.0, hoped_for_places() - places_taken());
}

std::vector<HeldPlaces> SessionTable::held_places() const {
  const std::lock_guard lock(mutex_);
  return held_of(hoped_for_places());
}

Vacancy SessionTable::vacancy() const {
  const std::lock_guard lock(mutex_);
  return Vacancy::of(std::clamp<double>(allowance_.places - places_taken(), 0, kMostFree),
                     held_of(allowance_.places));
}

double SessionTable::share_of_redirected_that_play() const {
  const std::lock_guard lock(mutex_);
  return redirected_that_play_;
}

std::map<ChannelMark, std::size_t> SessionTable::viewers_by_channel() const {
  const std::lock_guard lock(mutex_);
  std::map<ChannelMark, std::size_t> counts;
  for (const auto& [channel, count] : counts_) {
    if (count.viewers > 0) counts[channel] = count.viewers;
  }
  return counts;
}

}  // namespace tidewave::overload
