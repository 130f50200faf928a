#include "edge/session_table.h"

#include <algorithm>
#include <cmath>

namespace tidewave::edge {
namespace {

constexpr Duration kSweepPeriod = 500ms;
constexpr double kBurstSeconds = 0.25;
constexpr double kShareForQueued = 0.03;
constexpr Duration kPlacesForQueuedRenew = 5s;

// Enough to refill the places of those who leave within seconds.
constexpr double kRetriesPerViewerSecond = 0.03;
constexpr double kLeastRetriesPerSecond = 20;
constexpr Duration kShortAbsence = 15s;
constexpr Duration kLongAbsence = 60s;
// More than two, so that a sudden crowd meets the long absence before most of it has been given the short
// one.
constexpr int kAbsencePerBooked = 6;

Instant leaving_time(const SessionActivity& activity, Instant now) {
  return now + std::chrono::seconds(activity.linger_seconds);
}

}  // namespace

std::uint32_t channel_mark(std::string_view channel) {
  return static_cast<std::uint32_t>(std::hash<std::string_view>()(channel));
}

std::optional<Limit> SessionTable::admit(const SessionActivity& newcomer, bool queued, Instant now) {
  const std::lock_guard lock(mutex_);
  if (viewers_.size() >= allowance_.places) return allowance_.places_limit;
  if (queued && places_for_queued_ < 1) return Limit::kLoopDelay;
  if (allowance_.joins_per_second) {
    if (join_credit_ < 1) return allowance_.pace_limit;
    --join_credit_;
  }
  viewers_[newcomer.session] = {leaving_time(newcomer, now), newcomer.channel, true};
  places_for_queued_ -= queued ? 1 : 0;
  ++admitted_;
  return std::nullopt;
}

Duration SessionTable::refuse(Instant now) {
  const std::lock_guard lock(mutex_);
  ++refused_;
  const double rate =
      std::max(kLeastRetriesPerSecond, kRetriesPerViewerSecond * static_cast<double>(viewers_.size()));
  const Duration booked = std::max(retries_booked_until_, now) - now + from_seconds(1 / rate);
  retries_booked_until_ = now + std::min(booked, kLongAbsence / kAbsencePerBooked);
  return std::clamp(kAbsencePerBooked * booked, kShortAbsence, kLongAbsence);
}

void SessionTable::note(std::span<const SessionActivity> activities, Instant now) {
  const std::lock_guard lock(mutex_);
  for (const SessionActivity& activity : activities) {
    const auto known = viewers_.find(activity.session);
    if (known == viewers_.end()) {
      if (activity.is_segment && !released_.contains(activity.session))
        viewers_[activity.session] = {leaving_time(activity, now), activity.channel};
    } else if (activity.is_segment || known->second.admitted_here) {
      known->second.leaves = leaving_time(activity, now);
    }
  }
}

void SessionTable::leave(SessionId session) {
  const std::lock_guard lock(mutex_);
  const auto known = viewers_.find(session);
  // One that comes back counts as from elsewhere, so a player that keeps reconnecting is believed only once.
  if (known == viewers_.end() || !known->second.admitted_here) return;
  viewers_.erase(known);
  ++places_for_queued_;
}

bool SessionTable::counts(SessionId session) const {
  const std::lock_guard lock(mutex_);
  return viewers_.contains(session);
}

void SessionTable::release(SessionId session, Instant now) {
  const std::lock_guard lock(mutex_);
  viewers_.erase(session);
  released_[session] = now + 4s;
}

void SessionTable::allow(const Allowance& allowance, Instant now) {
  const std::lock_guard lock(mutex_);
  const double pace = allowance.joins_per_second.value_or(0);
  const double most_credit = pace == 0 ? 0 : 1 + pace * kBurstSeconds;
  join_credit_ = std::min(most_credit, join_credit_ + pace * to_seconds(now - allowed_at_));
  const double standing = kPlacesForQueued + kShareForQueued * static_cast<double>(viewers_.size());
  places_for_queued_ =
      std::lerp(standing, places_for_queued_,
                std::exp(-to_seconds(now - allowed_at_) / to_seconds(kPlacesForQueuedRenew)));
  allowance_ = allowance;
  allowed_at_ = now;
  if (now - swept_at_ < kSweepPeriod) return;
  swept_at_ = now;
  boost::unordered::erase_if(released_, [&](const auto& session) { return session.second <= now; });
  boost::unordered::erase_if(viewers_, [&](const auto& viewer) { return viewer.second.leaves <= now; });
}

std::size_t SessionTable::viewers() const {
  const std::lock_guard lock(mutex_);
  return viewers_.size();
}

std::uint64_t SessionTable::admitted() const {
  const std::lock_guard lock(mutex_);
  return admitted_;
}

std::uint64_t SessionTable::refused() const {
  const std::lock_guard lock(mutex_);
  return refused_;
}

bool SessionTable::is_mobbed() const {
  const std::lock_guard lock(mutex_);
  return places_for_queued_ < 1;
}

std::map<std::uint32_t, std::size_t> SessionTable::viewers_by_channel() const {
  const std::lock_guard lock(mutex_);
  std::map<std::uint32_t, std::size_t> counts;
  for (const auto& [session, viewer] : viewers_) ++counts[viewer.channel];
  return counts;
}

}  // namespace tidewave::edge
