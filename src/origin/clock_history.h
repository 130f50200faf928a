// Turns this origin's own past instants into times on the stream clock, which all origins share.
//
// The stream clock stands still while no two origins are in touch, and an origin that was cut off cannot tell
// whether it did. So instants between two readings are spread evenly over what the clock gained. That keeps
// their order, and is exact if the clock ran all along.
#pragma once

#include <deque>
#include <optional>

#include "timeline/entry.h"

namespace tidewave::origin {

class ClockHistory {
 public:
  // Call only while this origin is in touch and up to date.
  void note(Instant now, timeline::StreamClock clock);
  // None if there has been no reading since about then.
  std::optional<timeline::StreamClock> at(Instant instant) const;

 private:
  struct Reading {
    Instant at;
    timeline::StreamClock clock{};
  };

  std::deque<Reading> readings_;
};

}  // namespace tidewave::origin
