#include "cache/fetch/filler.h"

#include <gtest/gtest.h>

#include "cache/parent.h"

namespace tidewave::cache {
namespace {

constexpr FillPolicy kPolicy{.timeout = 30ms, .prefetch_timeout = 150ms, .pause = 100ms, .rewind_places = 2};

class FillerTest : public testing::Test {
 protected:
  void make_filler(FillPolicy policy) {
    const Route route{{first.member().address, Source::Tier::kOrigin},
                      {second.member().address, Source::Tier::kOrigin}};
    filler.emplace(
        host, host, metrics, policy,
        [this, route](const ObjectRef&) { return Filler::Plan{.route = route, .last = lowered}; }, 1 << 30);
  }
  void SetUp() override { make_filler(kPolicy); }

  void ask(const ObjectRef& ref) {
    filler->get(ref, [this, ref](const Result<VerifiedBody>& body, Lookup) {
      ++(body && body->bytes().view() == broadcast.body(ref).bytes().view() ? served : refused);
    });
  }

  Duration time_to_get(const ObjectRef& ref) {
    const Duration start = world.elapsed();
    const int before = served;
    ask(ref);
    EXPECT_TRUE(world.run_until([&] { return served > before; }, 30s));
    return world.elapsed() - start;
  }

  double hedges() const { return metrics.total("tidewave_cache_hedges_total"); }

  sim::World world;
  Broadcast broadcast;
  Parent first{world, "first", broadcast};
  Parent second{world, "second", broadcast};
  sim::Host& host = world.add_host("cache");
  metrics::Registry metrics;
  std::optional<Filler> filler;
  int served = 0;
  int refused = 0;
  bool lowered = false;
};

TEST_F(FillerTest, AHerdCostsOneFetch) {
  const ObjectRef ref = broadcast.publish();
  for (int i = 0; i < 1000; ++i) ask(ref);
  world.run_for(1s);
  ask(ref);
  EXPECT_EQ(served, 1001);
  EXPECT_EQ(first.fetches[ref.digest()], 1);
  EXPECT_TRUE(second.fetches.empty());
  EXPECT_EQ(filler->lookups(Lookup::kCollapsed), 999);
}

// A relay that has handed over still owns its share of the old segments.
TEST_F(FillerTest, AFetchIsNotBegunAgainOnARouteThatStillHasTheSilentSource) {
  first.read_time = 1h;
  ask(broadcast.publish());
  for (int refresh = 0; refresh < 50; ++refresh) {
    filler->reroute_from(first.member().address);
    world.run_for(10ms);
  }
  EXPECT_EQ(served, 1);
}

TEST_F(FillerTest, ACeilingStopsAPrefetchUntilAPlayerAsks) {
  first.read_time = 20ms;
  const ObjectRef unwanted = broadcast.publish();
  const ObjectRef wanted = broadcast.publish();
  for (const ObjectRef& ref : {unwanted, wanted}) filler->prefetch(ref);
  lowered = true;
  filler->demote();
  int errors = 0;
  filler->prefetch(unwanted, [&](const Result<VerifiedBody>& body) { errors += body ? 0 : 1; });
  world.run_for(500ms);
  EXPECT_EQ(errors, 0);
  EXPECT_FALSE(filler->stored(unwanted) || filler->stored(wanted));
  EXPECT_LT(time_to_get(wanted), 100ms);
  world.run_for(1s);
  EXPECT_EQ(errors, 1);
  EXPECT_FALSE(filler->stored(unwanted));
  EXPECT_LT(time_to_get(unwanted), 100ms);
}

TEST_F(FillerTest, AFailureIsSharedAndRemembered) {
  first.status = second.status = 500;
  const ObjectRef ref = broadcast.publish();
  for (int i = 0; i < 90; ++i) {
    ask(ref);
    world.run_for(1ms);
  }
  EXPECT_EQ(refused, 90);
  EXPECT_EQ(first.fetches[ref.digest()], 1);

  first.status = 200;
  world.run_for(kPolicy.pause);
  EXPECT_LT(time_to_get(ref), 5ms);
}

TEST_F(FillerTest, WaitersCanSitThroughAnOutage) {
  FillPolicy policy = kPolicy;
  policy.keep_trying = 15s;
  make_filler(policy);
  first.status = second.status = 500;
  const ObjectRef ref = broadcast.publish();
  ask(ref);
  world.run_for(5s);
  EXPECT_LT(first.fetches[ref.digest()], 10);
  first.status = 200;
  world.run_for(2s);
  EXPECT_EQ(served, 1);
  EXPECT_EQ(refused, 0);
}

TEST_F(FillerTest, WrongBytesAreNeverServed) {
  first.corrupt = true;
  EXPECT_LT(time_to_get(broadcast.publish()), 5ms);
  EXPECT_EQ(metrics.total("tidewave_cache_checksum_failures_total"), 1);

  second.corrupt = true;
  ask(broadcast.publish());
  world.run_for(1s);
  EXPECT_EQ(served, 1);
  EXPECT_EQ(refused, 1);
}

TEST_F(FillerTest, ASilentParentIsBypassedForAsLongAsThatHelps) {
  first.host.pause();
  for (int i = 0; i < 200; ++i) ASSERT_LT(time_to_get(broadcast.publish()), 40ms);
}

TEST_F(FillerTest, ATricklingParentIsBypassed) {
  first.host.egress_bytes_per_second = 3e6;
  EXPECT_LT(time_to_get(broadcast.publish(0, 2'000'000)), 50ms);
}

TEST_F(FillerTest, APrefetchGrowsImpatientWhenSomebodyWaits) {
  first.host.pause();
  const ObjectRef ref = broadcast.publish();
  filler->prefetch(ref);
  world.run_for(100ms);
  EXPECT_EQ(hedges(), 0);
  EXPECT_LT(time_to_get(ref), 5ms);
}

TEST_F(FillerTest, TimeoutGrowsWithDistance) {
  world.usual_link = {.delay = 40ms, .jitter = 10ms};
  for (int i = 0; i < 100; ++i) time_to_get(broadcast.publish());
  EXPECT_LE(hedges(), 1);
}

TEST_F(FillerTest, TheBudgetHoldsWhenEverybodyIsSlow) {
  first.read_time = second.read_time = 1500ms;
  for (int i = 0; i < 1000; ++i) {
    ask(broadcast.publish());
    world.run_for(10ms);
  }
  world.run_for(2s);
  EXPECT_EQ(served, 1000);
  EXPECT_LE(hedges(), 1000 * HedgeBudget::kPerFetch + HedgeBudget::kFull + 12 * HedgeBudget::kPerSecond);
}

TEST_F(FillerTest, ItsOwnPauseIsNotBlamedOnTheParent) {
  first.read_time = 40ms;
  ask(broadcast.publish());
  world.run_for(5ms);
  host.pause();
  world.run_for(500ms);
  host.resume();
  world.run_for(1s);
  EXPECT_EQ(served, 1);
  EXPECT_EQ(hedges(), 0);
}

TEST_F(FillerTest, RewindsQueueAndTheLiveEndDoesNot) {
  first.read_time = 20ms;
  for (int i = 0; i < 110; ++i) broadcast.publish();
  for (timeline::Number number = 0; number < 100; ++number) ask(broadcast.ref(0, number));
  EXPECT_LT(time_to_get(broadcast.publish()), 25ms);
  world.run_for(10ms);
  EXPECT_EQ(served, 1 + kPolicy.rewind_places);
  world.run_for(2s);
  EXPECT_EQ(served, 101);
}

TEST_F(FillerTest, BodiesThatRepliesHoldCountAfterEvictionAndHoldUpOnlyRewinds) {
  constexpr std::size_t kSize = 100'000;
  const std::uint64_t cost =
      Store::cost(VerifiedBody::at_ingest(Bytes(std::string(kSize, 'a'))).for_sending());
  filler->set_memory_limit(10 * cost, 5 * cost);
  for (int count = 0; count < 40; ++count) broadcast.publish(0, kSize);
  std::vector<Bytes> replies;
  for (timeline::Number number = 0; number < 25; ++number) {
    filler->get(broadcast.ref(0, number),
                [&](const Result<VerifiedBody>& body, Lookup) { replies.push_back(body.value().bytes()); });
  }
  world.run_for(5s);
  EXPECT_EQ(replies.size(), 15);
  EXPECT_LT(time_to_get(broadcast.publish(0, kSize)), 100ms);
  replies.clear();
  world.run_for(1s);
  EXPECT_EQ(replies.size(), 10);
}

TEST_F(FillerTest, RewindsDoNotEachWaitAfreshForAnOriginWhoseDiskHangs) {
  first.read_time = 1h;
  for (int count = 0; count < 210; ++count) broadcast.publish();
  for (timeline::Number number = 0; number < 200; ++number) ask(broadcast.ref(0, number));
  world.run_for(2s);
  EXPECT_EQ(served, 200);
}

}  // namespace
}  // namespace tidewave::cache
