// Finds the subscriber, if any, whose sessions are late together because of a link that only they share.
//
// The edge's own link would delay the others too. Does no I/O and reads no clock.
#pragma once

#include <deque>

#include "overload/signals.h"

namespace tidewave::overload {

class SlowSubscriber {
 public:
  void add(const std::vector<Delivery>& deliveries, Instant now);
  // Call every tick.
  std::optional<Subscriber> find(Instant now);

 private:
  struct Verdict : Delivery {
    Instant at;
  };

  std::deque<Verdict> verdicts_;
};

}  // namespace tidewave::overload
