// The date ranges of a variant that is stood in for.
#include <gmock/gmock.h>

#include "timeline/broadcast_fixture.h"

namespace tidewave::timeline {
namespace {

TEST(StandIns, KeepADateRangeForAsLongAsTheirSourceRenewsIt) {
  Broadcast match({.live_window = 6s});
  for (Number number = 1; number < 12; ++number) {
    AddSegment segment = match.next_segment(1);
    segment.markers = {{"#EXT-X-DATERANGE:ID=\"a\"", segment.date.value_or(WallTime()) + 2s, "a"}};
    match.commit({segment, AddStandIn{0, number, 1, 2s}});
    const std::string text = match.playlist({0});
    ASSERT_THAT(text, testing::HasSubstr("ID=\"a\"")) << number;
    EXPECT_EQ(text.find("DATERANGE"), text.rfind("DATERANGE"));
  }
}

}  // namespace
}  // namespace tidewave::timeline
