#include "bench/pacing.h"

#include <gmock/gmock.h>

#include "overload/tuning.h"

namespace tidewave::bench {
namespace {

// An edge that runs out of places before its core is as busy as the benchmark asks.
class EdgeWithFewPlaces : public testing::Test {
 protected:
  Window watch(Duration length) const {
    Window window{.length = length, .busy = rate_ / ticks_that_fill_the_core_};
    if (rate_ * to_seconds(place_per_tick_) > places_) {
      window.sample.failures = 1;
      window.sample.last_failure = "status 503";
    }
    return window;
  }

  double ticks_that_fill_the_core_ = 0;
  double places_ = 0;
  Duration place_per_tick_{};
  double rate_ = 0;
  const Controls controls_{[this](double rate, std::size_t) { rate_ = rate; },
                           [this](Duration length) { return watch(length); }};
};

TEST_F(EdgeWithFewPlaces, GetsAtLeastHalfOfTheJoinsThatItAdmitsAndNoMore) {
  ticks_that_fill_the_core_ = 3000;
  place_per_tick_ = overload::kLinger;
  for (const double admitted_per_second : {200, 500, 1500}) {
    places_ = admitted_per_second * to_seconds(place_per_tick_);
    ASSERT_TRUE(find_pace(controls_, {}, Measure::kJoins, 2000, Method().busy));
    EXPECT_LE(rate_, admitted_per_second);
    EXPECT_GT(rate_, admitted_per_second / 2);
  }
}

TEST_F(EdgeWithFewPlaces, IsMeasuredOnThePathWithMostOfTheViewersThatItAdmits) {
  ticks_that_fill_the_core_ = 900;
  place_per_tick_ = Growth::kTick;
  const Method method{.path_cores = {1, 2, 3, 4, 5}};
  for (const double places : {250, 600, 1100}) {
    places_ = places;
    Growth audience(controls_, method, 1, 19'000);
    const Window measured = audience.grow_as_asked(method.length).value();
    EXPECT_EQ(measured.length, method.length);
    EXPECT_EQ(measured.sample.failures, 0);
    EXPECT_GT(audience.viewers(), 0.75 * places);
  }
}

}  // namespace
}  // namespace tidewave::bench
