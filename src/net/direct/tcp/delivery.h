// What one acknowledgement, or one timer, tells congestion control.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace tidewave::net::tcp {

// Sizes are in bytes, and rates in bytes a microsecond.
struct Delivery {
  std::int64_t delivered = 0;  // Newly acknowledged, cumulatively or selectively.
  std::int64_t lost = 0;       // Newly taken for lost.
  std::int64_t in_flight_before = 0;
  std::int64_t in_flight = 0;
  std::int64_t total = 0;  // Delivered since the hand-over.

  // The rest is about the last sent of the delivered bytes.
  std::int64_t total_when_sent = 0;
  Duration rtt{};   // Zero if they were retransmitted.
  double rate = 0;  // Zero if there is no valid sample.
  bool app_limited = false;
};

}  // namespace tidewave::net::tcp
