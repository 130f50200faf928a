// Caches that are too far behind for entries, or whose clocks have stood still.
#include <gmock/gmock.h>

#include "cache/tree.h"

namespace tidewave::cache {
namespace {

// A shield that has missed more entries than the origins keep.
class CatchingUp : public testing::Test {
 protected:
  CatchingUp() {
    tree.shields[0].host.kill();
    for (std::size_t i = 0; i < LogPublisher::kFewEntries + 10; ++i) tree.broadcast.publish();
  }

  bool is_ready_within(Duration limit, Duration between_entries) {
    tree.restart(tree.shields[0]);
    for (Duration waited{}; waited < limit; waited += between_entries) {
      tree.broadcast.commit({});
      tree.world.run_for(between_entries);
      if (tree.shields[0].shield.value().ready()) return true;
    }
    return false;
  }

  void pad_timeline(std::size_t bytes) {
    const timeline::Master master{
        .variants = {{.bandwidth = 1, .other_attributes = std::string(bytes, 'x')}}};
    tree.broadcast.commit({{std::string(Broadcast::kChannel), timeline::SetMaster{master}}});
    tree.broadcast.commit({});
  }

  int snapshots() const {
    int total = 0;
    for (const Parent& origin : tree.origins) total += origin.snapshots;
    return total;
  }

  Tree tree{1, 1, 0};
};

TEST_F(CatchingUp, ASnapshotMayTakeLongerThanTheParentKeepsEntries) {
  for (Parent& origin : tree.origins) origin.snapshot_time = 20s;
  EXPECT_TRUE(is_ready_within(21s, 10ms));
}

TEST_F(CatchingUp, ASnapshotMayTakeAsLongAsItMoves) {
  pad_timeline(4'000'000);
  for (std::size_t i = 0; i < LogPublisher::kFewEntries; ++i) tree.broadcast.commit({});
  for (Parent& origin : tree.origins) origin.host.egress_bytes_per_second = 100'000;
  EXPECT_TRUE(is_ready_within(50s, 20ms));
  EXPECT_LE(snapshots(), 2);
}

TEST_F(CatchingUp, ASnapshotMayBeOfAnySize) {
  pad_timeline(Call().max_reply_size);
  EXPECT_TRUE(is_ready_within(300ms, 100ms));
}

// The origins may have deleted the old ones, as they do with parts.
TEST(ARestartedShield, PrefetchesOnlyTheNewestOfABacklogThatTakesManyFrames) {
  Tree tree(1, 1, 0);
  tree.shields[0].host.kill();
  std::vector<ObjectRef> segments;
  while (segments.size() < LogPublisher::kFewEntries - 10) segments.push_back(tree.broadcast.publish());
  tree.restart(tree.shields[0]);
  tree.world.run_for(3s);
  std::vector<std::size_t> fetched_ages;
  for (std::size_t age = 0; age < segments.size(); ++age) {
    if (tree.origin_fetches(segments[segments.size() - 1 - age]) > 0) fetched_ages.push_back(age);
  }
  EXPECT_THAT(fetched_ages, testing::ElementsAre(0, 1));
}

// Entries come at 160 KB/s, as with 500 channels, and its link carries six times that.
TEST(AnEdgeOnANarrowLink, CatchesUpWithABusyTimeline) {
  Tree tree(1, 2, 1);
  Tree::EdgeNode& edge = tree.edges[0];
  tree.broadcast.publish();
  const auto commit = [&] {
    const timeline::Master master{
        .variants = {{.bandwidth = 1, .other_attributes = std::string(64'000, 'x')}}};
    tree.broadcast.commit({{std::string(Broadcast::kChannel), timeline::SetMaster{master}}});
    tree.world.run_for(400ms);
  };
  const auto pipe = std::make_shared<sim::Pipe>(sim::Pipe{1e6});
  for (Tree::ShieldNode& shield : tree.shields) tree.world.link(shield.host, edge.host).pipe = pipe;
  edge.host.kill();
  for (int entry = 0; entry < 4; ++entry) commit();
  tree.restart(edge);
  int stale = 0;
  for (int entry = 0; entry < 100; ++entry) {
    commit();
    stale += entry >= 25 && edge.follower.age().value_or(1h) > kCutOffAge ? 1 : 0;
  }
  EXPECT_EQ(stale, 0);
}

TEST(Snapshots, AreLimitedAboveWhatTheSettingsAllow) {
  constexpr std::size_t kSegments = 1000;
  Broadcast broadcast;
  for (std::size_t i = 0; i < kSegments; ++i) broadcast.publish();
  constexpr std::size_t kInADay = std::size_t{1000} * 6 * (24h / 2s);
  EXPECT_LT(broadcast.state().snapshot().size() / kSegments * kInADay, SnapshotDownload::kLargest / 2);
}

// The key changes every 100 segments, and one such run has none.
class KeyedTimeline : public testing::Test {
 protected:
  static constexpr timeline::Number kSegments = 1100;

  KeyedTimeline() {
    for (timeline::Number number = 0; number < kSegments; ++number) {
      timeline::AddSegment segment{0, number, {Digest::of(std::to_string(number)), 2'000'000}, 2s};
      if (number / 100 != 5) segment.decoding.keys = {{.uri = fmt::format("URI={:A>1000}", number / 100)}};
      broadcast.commit({{std::string(Broadcast::kChannel), segment}}, 2s);
    }
  }

  static void expect_shared_keys(const timeline::State& state) {
    const timeline::Track& track = *state.event(Broadcast::kChannel, Broadcast::kEvent)->tracks[0];
    EXPECT_EQ(track.at(0).decoding, track.at(99).decoding);
  }

  sim::World world;
  Broadcast broadcast;
  Parent parent{world, "parent", broadcast};
  sim::Host& host = world.add_host("cache");
};

// So a cache that refuses a snapshot, for being over half of its memory, could not have held the timeline.
TEST_F(KeyedTimeline, IsCopiedInFewerBytesThanItTakesInMemory) {
  struct Counter : Transport {
    Handle send(const Address& to, Call call, Done done) override {
      return next->send(to, std::move(call), [this, done](const Result<http::Response>& reply) {
        bytes += reply.value().body.size();
        done(reply);
      });
    }
    Transport* next = nullptr;
    std::size_t bytes = 0;
  };
  Counter counter;
  counter.next = &host;
  metrics::Registry metrics;
  CachedTimeline replica(host, counter, metrics);
  ASSERT_TRUE(replica.absorb(broadcast.feed.since({}), parent.member().address));
  world.run_for(1s);
  EXPECT_TRUE(replica.state().snapshot() == broadcast.state().snapshot());
  EXPECT_LT(counter.bytes, kSegments * sizeof(timeline::Slot) * 2 / 3);
  expect_shared_keys(replica.state());
}

TEST_F(KeyedTimeline, IsWrittenOutInFullForAnEarlierRelease) {
  Bytes snapshot;
  const Handle call = host.send(parent.member().address, {.target = std::string(kSnapshotPath)},
                                [&](const auto& reply) { snapshot = reply.value().body; });
  world.run_for(1s);
  EXPECT_TRUE(snapshot.view() == broadcast.state().snapshot());
  expect_shared_keys(timeline::State::from_snapshot(snapshot.view()).value());
}

// Its snapshot never ends.
struct EndlessParent : Transport {
  explicit EndlessParent(Scheduler& scheduler) : scheduler(scheduler) {}

  Handle send(const Address& /*to*/, Call call, Done done) override {
    limits.push_back(call.max_reply_size);
    return scheduler.after(1ms, [done = std::move(done)] { done(fail("the reply is too long")); });
  }

  Scheduler& scheduler;
  std::vector<std::size_t> limits;
};

TEST(Snapshots, ThatAreTooLargeAreRefusedAndNotAskedForAtEveryPoll) {
  sim::World world;
  sim::Host& host = world.add_host("edge");
  EndlessParent parent(host);
  metrics::Registry metrics;
  CachedTimeline replica(host, parent, metrics);
  for (Duration at{}; at < 4s; at += kRefreshInterval) {
    EXPECT_TRUE(replica.absorb({.position = 5000}, {"relay", 80}));
    world.run_for(kRefreshInterval);
  }
  EXPECT_THAT(parent.limits, testing::Each(testing::Le(SnapshotDownload::kLargest)));
  EXPECT_THAT(parent.limits.size(), testing::AllOf(testing::Ge(4), testing::Le(10)));
}

TEST(Snapshots, ThatDoNotComeAreGivenUpBeforeTheEntriesAfterThemFillTheMemory) {
  sim::World world;
  sim::Host& host = world.add_host("edge");
  EndlessParent parent(host);
  bool has_failed = false;
  CatchUp catch_up(host, parent, 5000, [&](const auto& snapshot, const auto&) { has_failed = !snapshot; });
  Update update{.position = 5001};
  update.entries = {Bytes(std::string(1 << 20, 'x'))};
  for (; update.position < 5200 && !has_failed; ++update.position) {
    catch_up.hear(update, {"relay", 80});
    world.run_for(10ms);
  }
  EXPECT_TRUE(has_failed);
  EXPECT_EQ(catch_up.collected(), 5064);
}

TEST_F(CatchingUp, AParentThatHangsOverItsSnapshotIsPassedOver) {
  for (std::size_t hung = 0; hung < 3; ++hung) {
    for (std::size_t i = 0; i < 3; ++i) tree.origins[i].snapshot_time = i == hung ? 1h : 1ms;
    EXPECT_TRUE(is_ready_within(700ms, 10ms)) << hung;
  }
}

TEST(FrozenClock, AThawedShieldOrRelayDoesNotCallItsOldTimelineFresh) {
  Tree tree(1, 1, 1, 1, true);
  sim::Host& asker = tree.world.add_host("asker");
  asker.identity = {"edge-1", Role::kEdge};
  for (sim::Host* frozen : {&tree.shields[0].host, &tree.edges[0].host}) {
    frozen->pause();
    const ObjectRef ref = tree.broadcast.publish();
    tree.world.run_for(1s);
    std::optional<Result<Reply>> reply;
    const Handle call = asker.send({frozen->name(), 80}, to_call({tree.fleet.cluster_id}),
                                   [&](const auto& response) { reply = read_reply(response); });
    tree.world.run_for(10ms);
    frozen->lose_time(1010ms);
    frozen->resume();
    ASSERT_TRUE(tree.world.run_until([&] { return reply.has_value(); }, 1s));
    const Result<Reply> got = reply.value_or(Reply{});
    EXPECT_TRUE(!got || got->update.position >= ref.located.position || got->age >= 1s) << frozen->name();
    tree.world.run_for(1s);
  }
}

}  // namespace
}  // namespace tidewave::cache
