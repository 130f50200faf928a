// Ingest has two clocks. Its own deadlines are on the stream clock, which stands still while the origins are
// down, so that their outage is not taken for a packager's silence. When a packager sent a request is on the
// upload clock (origin/consensus/upload_clock.h), which never stands still.
#pragma once

#include <algorithm>

#include "base/tags.h"
#include "ingest/request.h"

namespace tidewave::ingest {

// How the two stand at one entry of the log.
struct ClockNote {
  Duration lost{};                  // The upload clock is ahead by this.
  timeline::StreamClock resumed{};  // When the last outage ended.
  // The upload clock less each origin's wall clock.
  std::array<std::optional<Duration>, kOrigins> wall_offsets;

  // What was sent before the last outage ended counts as sent at its end.
  timeline::StreamClock on_stream_clock(UploadTime time) const { return std::max(time - lost, resumed); }

  ClockNote moved_on(timeline::StreamClock clock, UploadTime time) const {
    constexpr Duration kShortestOutage = 200ms;
    return {time - clock, time - clock > lost + kShortestOutage ? clock : resumed, wall_offsets};
  }

  // The proposer's wall clock, unless it is far from the middle one of the origins'. So one wrong clock dates
  // nothing, also while the origin that outvotes it is down.
  WallTime agreed_wall_time(timeline::StreamClock clock, WallTime own) const {
    if (std::ranges::count(wall_offsets, std::optional<Duration>()) > 0) return own;
    auto offsets = wall_offsets;
    std::ranges::sort(offsets);
    const WallTime middle(clock + lost - offsets[kOrigins / 2].value_or(0s));
    return std::chrono::abs(middle - own) <= 1s ? own : middle;
  }

  bool operator==(const ClockNote&) const = default;

  TIDEWAVE_TAGS(ClockNote, (1, lost), (2, resumed), (3, wall_offsets));
};

}  // namespace tidewave::ingest
