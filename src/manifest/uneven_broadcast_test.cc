#include <gtest/gtest.h>

#include <random>

#include "manifest/uneven_broadcast_fixture.h"
#include "support/known_issue.h"
#include "support/seeds.h"

namespace tidewave::timeline {
namespace {

struct Played {
  int replays = 0;
  bool has_listed_surplus = false;
};

Played play(std::uint64_t seed, bool runs_on = false) {
  std::mt19937_64 random(seed);
  UnevenBroadcast match([&](std::size_t below) { return random() % below; }, runs_on);
  EXPECT_NO_THROW(for (int step = 0; step < 1000; ++step) match.step()) << "seed " << seed;
  return {match.replays_written, match.has_listed_surplus};
}

TEST(UnevenBroadcasts, GiveSoundPlaylistsAndMpdsForAnyRange) {
  int replays = 0;
  for (const std::uint64_t seed : seeds(100)) replays += play(seed).replays;
  EXPECT_GT(replays, 0);
}

TEST(UnevenBroadcasts, DoSoTooWhereTimestampsRunOnThroughDiscontinuities) {
  for (const std::uint64_t seed : seeds(100)) play(seed, true);
}

TEST(UnevenBroadcasts, ListNothingOutsideARangeThereEither) {
  int with_surplus = 0;
  for (std::uint64_t seed = 1; seed <= 100; ++seed)
    with_surplus += play(seed, true).has_listed_surplus ? 1 : 0;
  EXPECT_KNOWN_ISSUE("range-runs-over", with_surplus, /*wanted=*/0, /*today=*/testing::Le(1));
}

TEST(UnevenBroadcasts, KeepTheLastEntryOfARangesSound) {
  for (const std::uint64_t seed : {6000729, 6001282, 6001872, 6003931}) play(seed);
}

TEST(UnevenBroadcasts, AwaitARenditionThatOnlyARangesSealedBeginningHas) {
  play(9005070);
}

}  // namespace
}  // namespace tidewave::timeline
