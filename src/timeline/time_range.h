// A part of an event, chosen by its slots' times (air_time.h).
#pragma once

#include <compare>

#include "base/time.h"

namespace tidewave::timeline {

// From `start` up to but not including `end`.
struct TimeRange {
  // A range is at most this long, as a playlist of it must be written whole.
  static constexpr Duration kLongest = 24h;

  WallTime start;
  WallTime end;

  auto operator<=>(const TimeRange&) const = default;
};

}  // namespace tidewave::timeline
