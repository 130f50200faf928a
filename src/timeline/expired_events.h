// What is remembered of events that have expired whole, so that `tidewave save` can tell that it lacks one.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/tags.h"
#include "timeline/time_range.h"

namespace tidewave::timeline {

struct ExpiredEvents {
  // Names of channels may come and go without end.
  static constexpr std::size_t kMostChannels = 1024;

  // The times of the segments that a channel's event had left when it expired.
  struct Last {
    std::string channel;
    WallTime start{};
    WallTime end{};

    TIDEWAVE_TAGS(Last, (1, channel), (2, start), (3, end));
  };

  // One for each channel is enough, as a range that leads from an older event to a retained one crosses it.
  std::vector<Last> last;  // In the order of their expiry.

  void add(std::string_view channel, const TimeRange& times);
  bool has_any_in(std::string_view channel, const TimeRange& range) const;

  TIDEWAVE_TAGS(ExpiredEvents, (1, last));
};

}  // namespace tidewave::timeline
