#include "cache/hedging.h"

#include <algorithm>
#include <utility>

namespace tidewave::cache {

void UsualDelay::add(Duration sample) {
  samples_[added_++ % samples_.size()] = sample;
  auto sorted = samples_;
  const auto count = static_cast<std::ptrdiff_t>(std::min(added_, samples_.size()));
  const auto middle = sorted.begin() + (count - 1) / 2;
  std::nth_element(sorted.begin(), middle, sorted.begin() + count);
  median_ = *middle;
}

Duration UsualDelay::patience(Duration least) const {
  // A new TLS connection takes three round trips to its first byte.
  constexpr int kRoundTrips = 3;
  constexpr Duration kMostExtra = 1s;
  return least + std::min(kRoundTrips * median_, kMostExtra);
}

Instant Progress::slow_at(Duration patience) const {
  constexpr double kPatiencesForBody = 4;
  const Duration earned = from_seconds(to_seconds(patience) * kPatiencesForBody * share_received);
  return std::min(began + earned, last_heard) + patience;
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
