#include "timeline/expired_events.h"

#include <gtest/gtest.h>

namespace tidewave::timeline {
namespace {

TimeRange span_of(Duration start, Duration end) {
  return {WallTime(start), WallTime(end)};
}

TEST(ExpiredEvents, OneChannelsEventsDisplaceNoOthers) {
  ExpiredEvents expired;
  expired.add("match", span_of(10s, 20s));
  for (Duration start = 0s; start < 2000s; start += 1s) expired.add("test", span_of(start, start + 1s));
  EXPECT_EQ(expired.last.size(), 2U);
  EXPECT_TRUE(expired.has_any_in("match", span_of(19s, 60s)));
  EXPECT_FALSE(expired.has_any_in("match", span_of(20s, 60s)));
  EXPECT_FALSE(expired.has_any_in("match", span_of(0s, 10s)));
}

TEST(ExpiredEvents, AreBounded) {
  ExpiredEvents expired;
  for (std::size_t nth = 0; nth <= ExpiredEvents::kMostChannels; ++nth)
    expired.add(std::to_string(nth), span_of(10s, 20s));
  EXPECT_FALSE(expired.has_any_in("0", span_of(0s, 60s)));
  EXPECT_TRUE(expired.has_any_in("1", span_of(0s, 60s)));
}

}  // namespace
}  // namespace tidewave::timeline
