#include "timeline/expired_events.h"

#include <algorithm>

namespace tidewave::timeline {

void ExpiredEvents::add(std::string_view channel, const TimeRange& times) {
  std::erase_if(last, [&](const Last& each) { return each.channel == channel; });
  if (last.size() >= kMostChannels) last.erase(last.begin());
  last.push_back({std::string(channel), times.start, times.end});
}

bool ExpiredEvents::has_any_in(std::string_view channel, const TimeRange& range) const {
  return std::ranges::any_of(last, [&](const Last& each) {
    return each.channel == channel && each.start < range.end && range.start < each.end;
  });
}

}  // namespace tidewave::timeline
