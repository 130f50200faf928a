#include "cache/hedging.h"

#include <algorithm>
#include <utility>

#include "cache/parent_links.h"

namespace tidewave::cache {

void UsualTime::add(Duration sample) {
  samples_[added_++ % samples_.size()] = sample;
  auto sorted = samples_;
  const auto count = static_cast<std::ptrdiff_t>(std::min(added_, samples_.size()));
  const auto quartile = sorted.begin() + (count - 1) / 4;
  std::nth_element(sorted.begin(), quartile, sorted.begin() + count);
  usual_ = *quartile;
}

Duration UsualTime::patience(Duration least) const {
  // A small fetch takes one round trip, and three on a new TLS connection.
  constexpr int kTimesUsual = 3;
  constexpr Duration kMostExtra = 2s;
  return least + std::min(kTimesUsual * usual_, kMostExtra);
}

Instant Progress::slow_at(Duration patience) const {
  constexpr double kPatiencesForBody = 4;
  const Duration earned = from_seconds(to_seconds(patience) * kPatiencesForBody * share_received);
  return std::min(began + earned, last_heard) + patience;
}

PieceSize::PieceSize(std::size_t object_size, std::optional<Duration> round_trip)
    : least_(std::max<std::size_t>(16 << 10, object_size / 32)), next_(object_size) {
  // A distant parent is asked for what a fast link holds, as every further piece costs a round trip.
  constexpr double kBytesPerSecond = 64e6;
  if (round_trip) next_ = least_ + static_cast<std::size_t>(to_seconds(*round_trip) * kBytesPerSecond);
}

void PieceSize::transferred(std::size_t length, Duration time, Duration round_trip) {
  const Duration queued = time - round_trip;
  // While twice the bytes take little longer, the delay is distance or others' traffic, and not our own.
  const bool too_long = queued > 4 * ParentLinks::kQueueTarget;
  const bool size_is_free = doubled_ && !too_long && (!last_time_ || time < *last_time_ * 3 / 2);
  last_time_ = time;
  doubled_ = size_is_free || queued <= ParentLinks::kQueueTarget;
  if (doubled_) {
    next_ = std::max(least_, 2 * length);
  } else if (too_long) {
    next_ = std::max(least_, length / 2);
  }
}

bool HedgeBudget::spend(bool live, Instant now) {
  credit(kPerSecond * to_seconds(now - std::exchange(refilled_, now)));
  if (allowance_ < 1 + (live ? 0 : kFull / 2)) return false;
  allowance_ -= 1;
  return true;
}

void HedgeBudget::credit(double requests) {
  allowance_ = std::min(kFull, allowance_ + requests);
}

}  // namespace tidewave::cache
