// When a fetch counts as slow, and whether the cache can afford to ask somebody else. Reads no clock.
#pragma once

#include <array>
#include <cstddef>

#include "base/time.h"

namespace tidewave::cache {

// How long fetches of one kind have lately taken when they went well: the lower quartile. A higher quantile
// would let a slow parent teach the cache to wait for it.
class UsualTime {
 public:
  void add(Duration sample);
  // How long to wait for a parent: `least` on a quick network, and more with distance, size or load.
  // `distance` is a round trip that such a fetch is known to take.
  Duration timeout(Duration least, Duration distance = {}) const;
  bool known() const { return added_ > 0; }

 private:
  std::array<Duration, 16> samples_{};
  std::size_t added_ = 0;
  Duration usual_{};
};

// One request's progress so far.
struct Progress {
  Instant began;
  Instant last_heard;
  double share_received = 0;  // Of the body, from 0 to 1.

  // The time from which it is slow: it has gone silent, or its body is coming too slowly to be worth the
  // wait.
  Instant slow_at(Duration timeout) const;
};

// Hedges and retries draw on one allowance, which fills with the number of fetches and with time.
//
// One that wins is refunded. So working around a few bad parents is free however many fetches they own, while
// extra requests that help nobody, as when every parent is slow, stay near a tenth of the fetches.
class HedgeBudget {
 public:
  static constexpr double kFull = 16;
  static constexpr double kPerFetch = 0.1;
  static constexpr double kPerSecond = 0.2;

  explicit HedgeBudget(Instant now) : refilled_(now) {}

  void count_fetch() { credit(kPerFetch); }
  // Rewinds may use only the upper half.
  bool spend(bool live, Instant now);
  void credit(double requests);

 private:
  double allowance_ = kFull;
  Instant refilled_;
};

}  // namespace tidewave::cache
