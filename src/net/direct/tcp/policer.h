// Recognises a token-bucket policer: heavy loss at a steady rate of delivery, twice in a row.
// Its bucket lets a burst through at full speed, which BBR would otherwise take for the path's bandwidth.
#pragma once

#include "net/direct/tcp/delivery.h"

namespace tidewave::net::tcp {

class PolicerEstimate {
 public:
  // In bytes a microsecond, or zero if the path does not seem policed.
  double rate() const { return rate_; }

  void update(const Delivery& delivery, bool begins_round, Instant now) {
    if (is_sampling_ || delivery.lost > 0) sample(delivery, begins_round, now);
  }

 private:
  void sample(const Delivery& delivery, bool begins_round, Instant now);
  void begin_interval(const Delivery& delivery, Instant now);

  bool is_sampling_ = false;
  int rounds_ = 0;
  double rate_ = 0;
  double last_interval_rate_ = 0;
  Instant began_;
  std::int64_t total_then_ = 0;
  std::int64_t lost_ = 0;
};

}  // namespace tidewave::net::tcp
