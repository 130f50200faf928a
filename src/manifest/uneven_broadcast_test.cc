#include <gtest/gtest.h>

#include <random>

#include "manifest/uneven_broadcast_fixture.h"
#include "support/seeds.h"

namespace tidewave::timeline {
namespace {

struct Options {
  bool runs_on = false;
  bool states_times = true;
};

// Returns the number of replays that it has checked, or throws.
int play_or_throw(std::uint64_t seed, Options options) {
  std::mt19937_64 random(seed);
  UnevenBroadcast match([&](std::size_t below) { return random() % below; }, options.runs_on,
                        options.states_times);
  for (int step = 0; step < 1000; ++step) match.step();
  return match.replays_written;
}

int play(std::uint64_t seed, Options options = {}) {
  int replays = 0;
  EXPECT_NO_THROW(replays = play_or_throw(seed, options)) << "seed " << seed;
  return replays;
}

TEST(UnevenBroadcasts, GiveSoundPlaylistsAndMpdsForAnyRange) {
  int replays = 0;
  for (const std::uint64_t seed : seeds(100)) replays += play(seed);
  EXPECT_GT(replays, 0);
}

TEST(UnevenBroadcasts, DoSoFromEntriesThatStateNoTimes) {
  for (const std::uint64_t seed : seeds(100)) play(seed, {.states_times = false});
}

TEST(UnevenBroadcasts, DoSoTooWhereTimestampsRunOnThroughDiscontinuities) {
  for (const std::uint64_t seed : seeds(100)) play(seed, {.runs_on = true});
}

TEST(UnevenBroadcasts, DoSoThereFromEntriesThatStateNoTimes) {
  for (const std::uint64_t seed : seeds(100)) play(seed, {.runs_on = true, .states_times = false});
}

TEST(UnevenBroadcasts, ListNothingOutsideARangeThereEither) {
  for (const std::uint64_t seed : {101049, 330897}) play(seed, {.runs_on = true, .states_times = false});
  for (const std::uint64_t seed : {2100, 10667, 10676, 10686, 11468, 11998, 20515, 28484, 34323, 40376})
    play(seed, {.runs_on = true});
}

TEST(UnevenBroadcasts, NeverTakeAnEntryBackFromAGrowingRange) {
  for (const std::uint64_t seed : {20239, 24471, 44205, 46197}) play(seed, {.runs_on = true});
}

TEST(UnevenBroadcasts, NeverAddAnEntryToARangeThatHasEnded) {
  for (const std::uint64_t seed : {216605, 229280}) play(seed, {.runs_on = true, .states_times = false});
}

TEST(UnevenBroadcasts, NeverTakeARangesEndMarkerBack) {
  play(10873, {.runs_on = true});
}

TEST(UnevenBroadcasts, KeepTheLastEntryOfARangesSound) {
  for (const std::uint64_t seed : {6000729, 6001282, 6001872, 6003931}) {
    play(seed);
    play(seed, {.states_times = false});
  }
}

TEST(UnevenBroadcasts, AwaitARenditionThatOnlyARangesSealedBeginningHas) {
  play(9005070);
  play(9005070, {.states_times = false});
}

}  // namespace
}  // namespace tidewave::timeline
