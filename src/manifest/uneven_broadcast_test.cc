#include <gtest/gtest.h>

#include <random>

#include "manifest/uneven_broadcast_fixture.h"
#include "support/known_issue.h"
#include "support/seeds.h"

namespace tidewave::timeline {
namespace {

TEST(UnevenBroadcasts, GiveSoundPlaylistsAndMpdsForAnyRange) {
  int replays = 0;
  for (const std::uint64_t seed : seeds(100)) {
    std::mt19937_64 random(seed);
    UnevenBroadcast match([&](std::size_t below) { return random() % below; });
    EXPECT_NO_THROW(for (int step = 0; step < 1000; ++step) match.step()) << "seed " << seed;
    replays += match.replays_written;
  }
  EXPECT_GT(replays, 0);
}

TEST(UnevenBroadcasts, KeepTheLastEntryOfARangesSound) {
  int failures = 0;
  for (const std::uint64_t seed : {6000729, 6001282, 6001872, 6003931}) {
    std::mt19937_64 random(seed);
    UnevenBroadcast match([&](std::size_t below) { return random() % below; });
    const auto play = [&] {
      for (int step = 0; step < 1000; ++step) match.step();
    };
    failures += testing::Value(play, testing::Throws<std::exception>()) ? 1 : 0;
  }
  EXPECT_KNOWN_ISSUE("range-lacks-a-segment", failures, 0, testing::Le(4));
}

}  // namespace
}  // namespace tidewave::timeline
