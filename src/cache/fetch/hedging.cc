#include "cache/fetch/hedging.h"

#include <algorithm>
#include <utility>

namespace tidewave::cache {

void UsualTime::add(Duration sample) {
  samples_[added_++ % samples_.size()] = sample;
  auto sorted = samples_;
  const auto count = static_cast<std::ptrdiff_t>(std::min(added_, samples_.size()));
  const auto quartile = sorted.begin() + (count - 1) / 4;
  std::nth_element(sorted.begin(), quartile, sorted.begin() + count);
  usual_ = *quartile;
}

Duration UsualTime::timeout(Duration least, Duration distance) const {
  // A small fetch takes one round trip, and three on a new TLS connection.
  constexpr int kTimesUsual = 3;
  constexpr Duration kMostExtra = 2s;
  return least + std::min(kTimesUsual * std::max(usual_, distance), kMostExtra);
}

Instant Progress::slow_at(Duration timeout) const {
  constexpr double kTimeoutsForBody = 4;
  const Duration earned = from_seconds(to_seconds(timeout) * kTimeoutsForBody * share_received);
  return std::min(began + earned, last_heard) + timeout;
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
