// What an edge says of its spare places at any load, against what it then admits.
#include <gtest/gtest.h>

#include <algorithm>

#include "sim/load/cases.h"

namespace tidewave::sim::load {
namespace {

constexpr std::uint64_t kForecasts = 20;

// Gives the number of seeds in which the edge claimed to know. Its last few places are within the noise.
std::uint64_t check_forecasts(std::string_view limit) {
  std::uint64_t known = 0;
  for (std::uint64_t seed = 1; seed <= kForecasts; ++seed) {
    const Forecast told = forecast(limit, seed);
    if (!told.known) continue;
    ++known;
    const double admitted = told.in_the_end - told.viewers;
    EXPECT_NEAR(std::max(0.0, *told.known - told.viewers), admitted,
                std::max(0.15 * admitted, 0.03 * told.in_the_end))
        << "seed " << seed;
  }
  return known;
}

TEST(Spare, IsAlwaysKnownUnderMaxViewers) {
  EXPECT_EQ(check_forecasts("viewers"), kForecasts);
}

TEST(Spare, IsKnownOnADeclaredLinkOnceThereIsAnAudience) {
  EXPECT_GT(check_forecasts("declared link"), kForecasts / 4);
}

TEST(Spare, IsKnownOnABusyProcessor) {
  EXPECT_GT(check_forecasts("processor"), 0);
}

TEST(Spare, IsNotGuessedBelowALimitThatDoesNotShow) {
  EXPECT_EQ(check_forecasts("link"), 0);
  EXPECT_EQ(check_forecasts("quota"), 0);
}

}  // namespace
}  // namespace tidewave::sim::load
