#include "rehearse/clock.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace tidewave::rehearse {
namespace {

Duration any_span(Duration least, Duration most) {
  return Duration(*rc::gen::resize(100, rc::gen::inRange(least.count(), most.count())));
}

// Over a path whose two directions have nothing in common.
ClockOffset measured(Duration offset) {
  ClockOffset found;
  for (WallTime asked{24h}; asked < WallTime{24h + 3s}; asked += 1s) {
    const WallTime arrived = asked + any_span(0s, 200ms);
    found.narrow(asked, arrived + offset, arrived + any_span(0s, 20ms));
  }
  return found;
}

RC_GTEST_PROP(ClockOffset, BoundsTheErrorOfAClockThatIsWrongAndDrifts, ()) {
  const Duration at_start = any_span(-1h, 1h);
  const Duration at_end = at_start + any_span(-300ms, 300ms);
  const ClockOffset used = measured(at_start);
  const ClockError error = used.error_until(measured(at_end));
  for (const Duration truth : {at_start, at_end}) {
    RC_ASSERT((used.most - truth).count() <= error.ahead.count());
    RC_ASSERT((truth - used.most).count() <= error.behind.count());
  }
}

TEST(ClockOffset, KeepsTheQuickestTripOfEachDirection) {
  ClockOffset offset;
  offset.narrow(WallTime{0ms}, WallTime{1h + 2ms}, WallTime{90ms});
  offset.narrow(WallTime{100ms}, WallTime{1h + 170ms}, WallTime{173ms});
  EXPECT_EQ(offset.least, 1h - 3ms);
  EXPECT_EQ(offset.most, 1h + 2ms);
  EXPECT_EQ(offset.error_until(offset).ahead, 5ms);
  EXPECT_EQ(offset.error_until(offset).behind, 0ms);
}

}  // namespace
}  // namespace tidewave::rehearse
