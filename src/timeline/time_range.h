// A part of an event, chosen by time: by the packager's dates, or by the time of publication if it gives
// none.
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
