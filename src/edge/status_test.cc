#include "edge/status.h"

#include <gtest/gtest.h>

#include "overload/tuning.h"

namespace tidewave::edge {
namespace {

TEST(SteadyPlaces, HoldStillOnAnIdleEdgeAndFollowABusyOneAtOnce) {
  SteadyPlaces places;
  // As two edges with one viewer estimated them, second by second.
  for (const double estimate : {5962, 6330, 6206, 9420, 3782, 6641, 7141, 6053, 7584, 12543, 9955, 3667}) {
    for (int tick = 0; tick < 1s / overload::kTick; ++tick)
      places.add({estimate, overload::Limit::kProcessor}, 1);
    EXPECT_NEAR(places.value(), 6800, 900);
  }
  places.add({3000, overload::Limit::kProcessor}, 1000);
  EXPECT_EQ(places.value(), 3000);
  places.add({17, overload::Limit::kViewers}, 1);
  EXPECT_EQ(places.value(), 17);
}

}  // namespace
}  // namespace tidewave::edge
