#include <gtest/gtest.h>

#include <random>

#include "manifest/uneven_broadcast_fixture.h"
#include "support/seeds.h"

namespace tidewave::timeline {
namespace {

// Gives the number of replays that it wrote.
int play(std::uint64_t seed, bool runs_on = false) {
  std::mt19937_64 random(seed);
  UnevenBroadcast match([&](std::size_t below) { return random() % below; }, runs_on);
  EXPECT_NO_THROW(for (int step = 0; step < 1000; ++step) match.step()) << "seed " << seed;
  return match.replays_written;
}

TEST(UnevenBroadcasts, GiveSoundPlaylistsAndMpdsForAnyRange) {
  int replays = 0;
  for (const std::uint64_t seed : seeds(100)) replays += play(seed);
  EXPECT_GT(replays, 0);
}

TEST(UnevenBroadcasts, DoSoTooWhereTimestampsRunOnThroughDiscontinuities) {
  for (const std::uint64_t seed : seeds(100)) play(seed, true);
}

TEST(UnevenBroadcasts, KeepTheLastEntryOfARangesSound) {
  for (const std::uint64_t seed : {6000729, 6001282, 6001872, 6003931}) play(seed);
}

TEST(UnevenBroadcasts, AwaitARenditionThatOnlyARangesSealedBeginningHas) {
  play(9005070);
}

}  // namespace
}  // namespace tidewave::timeline
