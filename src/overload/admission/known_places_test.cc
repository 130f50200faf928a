#include "overload/admission/known_places.h"

#include <gtest/gtest.h>

namespace tidewave::overload {
namespace {

constexpr double kTopRendition = 1e6;

Decision with_places(double on_processor, double by_max_viewers = kUnlimited,
                     double link_bytes = kUnlimited) {
  Decision decision{.link_bytes = link_bytes};
  decision.places.fill(kUnlimited);
  decision.places[static_cast<std::size_t>(Limit::kProcessor)] = on_processor;
  decision.places[static_cast<std::size_t>(Limit::kViewers)] = by_max_viewers;
  return decision;
}

TEST(KnownPlaces, AQuietProcessorsGuessesAreNeitherShownNorShakeAStatedLimit) {
  KnownPlaces measured(1);
  KnownPlaces stated(1);
  // As two idle edges estimated them, one time after another.
  for (const double estimate : {3400, 138, 992, 6330, 160, 3782}) {
    for (int tick = 0; tick < 1s / kTick; ++tick) {
      measured.add(with_places(estimate), 1, kTopRendition);
      stated.add(with_places(estimate, 850), 1, kTopRendition);
      EXPECT_EQ(measured.places(), std::nullopt);
      EXPECT_EQ(stated.places(), 850);
    }
  }
}

TEST(KnownPlaces, FollowABusyProcessorAndANewLimitAtOnce) {
  KnownPlaces known(1);
  for (int tick = 0; tick < 12s / kTick; ++tick) known.add(with_places(6800), 1, kTopRendition);
  known.add(with_places(3000), 2500, kTopRendition);
  EXPECT_EQ(known.places(), 3000);
  known.add(with_places(3000, 17), 1, kTopRendition);
  EXPECT_EQ(known.places(), 17);
}

TEST(KnownPlaces, MaxViewersIsNotBelievedWhereTheLinkOrTheProcessorMayFallShort) {
  const auto places_of = [](const Decision& decision) {
    KnownPlaces known(1);
    known.add(decision, 0, kTopRendition);
    return known.places();
  };
  EXPECT_EQ(places_of(with_places(20'000, 850, 850 * kTopRendition)), 850);
  EXPECT_EQ(places_of(with_places(20'000, 850, 100 * kTopRendition)), std::nullopt);
  EXPECT_EQ(places_of(with_places(20'000, 8500)), std::nullopt);
}

}  // namespace
}  // namespace tidewave::overload
