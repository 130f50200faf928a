// Distant origins that always have entries under way, in simulated time: how many crossings a segment takes,
// and what faults do to them.
#include <gtest/gtest.h>

#include <map>

#include "base/level.h"
#include "ingest/ledger/ledger.h"
#include "origin/storage/journal_format.h"
#include "support/origin_trio.h"
#include "support/seeds.h"

namespace tidewave::origin {
namespace {

constexpr Duration kCrossing = 35ms;

// An encoder beside the origins, which waits for each reply. Other channels keep entries under way.
class BusyRegions : public Trio {
 public:
  explicit BusyRegions(std::uint64_t seed = 1) : Trio(seed) {}

  void begin() {
    for (std::size_t from = 0; from < kOrigins; ++from) {
      for (std::size_t to = 0; to < kOrigins; ++to) world.link(host(from), host(to)).delay = kCrossing;
    }
    EXPECT_TRUE(form());
    world.run_for(2s);
    upload_other_channels();
  }

  // From the segment's upload until some origin has published it. The mean of many.
  double crossings_to_publish(std::size_t at) {
    constexpr int kSegments = 20;
    EXPECT_LT(keep_publishing(at, 10s, 1700ms), 1h);
    Duration total{};
    for (int nth = 0; nth < kSegments; ++nth, world.run_for(1703ms)) {
      const Duration begun = world.elapsed();
      std::optional<Duration> taken;
      between_events = [&, number = published] {
        for (std::size_t one = 0; one < kOrigins && !taken; ++one) {
          if (origin(one).state().channel("match")->newest().frontier() > number)
            taken = world.elapsed() - begun;
        }
      };
      EXPECT_EQ(publish(at).status, 200);
      between_events = [] {};
      total += taken.value_or(1h);
    }
    const double crossings = to_seconds(total) / kSegments / to_seconds(kCrossing);
    fmt::print("{:.2f} crossings\n", crossings);
    return crossings;
  }

  // How many entries the origin's journal has beyond the next.
  std::size_t pipelined_at(std::size_t at) {
    const JournalHeader header{.cluster_id = fleet.cluster_id, .origin = host(at).name()};
    const auto pipeline =
        decode_journal(host(at).disk().synced_image()[kJournalPath], header)->hard_state.pipeline;
    return pipeline ? pipeline->stages.size() : 0;
  }

 private:
  void upload_other_channels() {
    const std::size_t number = others_.size();
    others_.push_back(client.send({host(number % kOrigins).name(), kIngestPort},
                                  {http::Method::kPut, fmt::format("/ingest/side@main.1/{}.ts", number),
                                   bearer_header("ingest"), Bytes(fmt::format("side {}", number))},
                                  [](const Result<http::Response>&) {}));
    next_ = client.after(17ms, [this] { upload_other_channels(); });
  }

  std::vector<Handle> others_;
  Handle next_;
};

class Crossings : public testing::Test, public BusyRegions {
 protected:
  Crossings() { begin(); }
};

// Two for the copy, two for the name and one for the playlist. Waiting for the entries under way made it 9.
TEST_F(Crossings, AnUploadDoesNotWaitForTheEntryUnderWay) {
  EXPECT_LT(crossings_to_publish(leader()), 6);
}

TEST_F(Crossings, NorDoesOneThatGoesToAFollower) {
  EXPECT_LT(crossings_to_publish((leader() + 1) % kOrigins), 7.5);
}

TEST_F(Crossings, AFileThatIsSentToAllIsKnownToBeOnTwoDisksAfterOne) {
  to_all_three = true;
  EXPECT_LT(crossings_to_publish(leader()), 5);
}

TEST(PipelinedOrigins, DoNotPipelineWhileTheReleaseBeforeMayTakePart) {
  for (const Level level : {kLevelThree - 1, kLevelThree}) {
    BusyRegions trio;
    const ingest::Ledger ledger(timeline::State::from_data({.position = 1, .level = level}).value(), {}, {});
    for (std::size_t at = 0; at < kOrigins; ++at) {
      const JournalHeader header{.cluster_id = trio.fleet.cluster_id, .origin = trio.host(at).name()};
      trio.host(at).disk().restore({{kJournalPath, encode_journal(header, {Bytes(ledger.snapshot())})}});
    }
    trio.begin();
    std::size_t most = 0;
    for (int look = 0; look < 20; ++look, trio.world.run_for(50ms))
      most = std::max(most, trio.pipelined_at(trio.leader()));
    EXPECT_EQ(most > 0, level == kLevelThree);
  }
}

// Each fault strikes a full pipeline, just after the follower has committed more of it than the leader.
TEST(PipelinedOrigins, KeepAllThatAnyOfThemHasCommitted) {
  for (const std::uint64_t seed : seeds(15)) {
    SCOPED_TRACE(seed);
    BusyRegions trio(seed);
    trio.begin();
    ASSERT_LT(trio.keep_publishing(0, 1s), 1s);
    std::map<Position, Digest> chains;
    const auto has_one_history = [&] {
      for (std::size_t at = 0; at < kOrigins; ++at) {
        const timeline::State& state = trio.origin(at).state();
        if (chains.emplace(state.position(), state.chain()).first->second != state.chain()) return false;
      }
      return true;
    };
    const auto watch = [&](Duration span) {
      EXPECT_FALSE(trio.world.run_until(std::not_fn(has_one_history), span));
    };
    const auto empty = [&](std::size_t at) {
      trio.host(at).kill();
      trio.host(at).disk().restore({});
      trio.start(at);
    };
    const std::size_t leader = trio.leader();
    const std::size_t follower = (leader + 1) % kOrigins;
    const std::size_t third = (leader + 2) % kOrigins;
    const auto cut = [&](std::size_t from, std::size_t to, int change) {
      trio.world.link(trio.host(from), trio.host(to)).cut += change;
    };
    watch(1ms * trio.world.below(100));
    for (const std::size_t from : {leader, follower}) cut(from, third, 1);
    watch(100ms);
    ASSERT_GT(trio.pipelined_at(leader), 0U);
    switch (seed % 5) {
      case 0:
        for (std::size_t at = 0; at < kOrigins; ++at) trio.host(at).cut_power();
        for (const std::size_t at : {leader, third}) trio.start(at);
        empty(follower);
        break;
      case 1:
        empty(follower);
        break;
      case 2:
        empty(leader);
        break;
      default:
        // The leader is deaf, and perhaps mute.
        for (const std::size_t from : {follower, third}) cut(from, leader, 1);
        if (seed % 5 == 4) cut(leader, follower, 1);
        cut(follower, third, -1);
        watch(1500ms);
    }
    trio.world.heal();
    watch(4s);
    ASSERT_LT(trio.keep_publishing(third, 1s), 2s) << trio.summary();
    EXPECT_TRUE(has_one_history());
    EXPECT_TRUE(trio.repaired_within(30s)) << trio.summary();
  }
}

}  // namespace
}  // namespace tidewave::origin
