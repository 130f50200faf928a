#include "shield/refresher.h"

#include <gmock/gmock.h>

#include "cache/parent.h"

namespace tidewave::shield {
namespace {

class RefresherTest : public testing::Test {
 protected:
  // Whether a round that begins from now on completes.
  bool refreshes() {
    world.run_for(10ms);
    return world.run_until([&] { return refresher.age().value_or(1h) < 5ms; }, 1s);
  }

  sim::World world;
  cache::Broadcast broadcast;
  cache::Parent a{world, "origin-0", broadcast};
  cache::Parent b{world, "origin-1", broadcast};
  cache::Parent c{world, "origin-2", broadcast};
  sim::Host& host = world.add_host("shield-0");
  metrics::Registry metrics;
  Refresher refresher{
      host,       host,
      metrics,    {std::string(cache::Parent::kCluster), {a.member(), b.member(), c.member()}},
      "shield-0", [](const std::deque<Bytes>&) {}};
};

TEST_F(RefresherTest, NeedsTwoOrigins) {
  a.host.pause();
  EXPECT_TRUE(refreshes());
  b.host.kill();
  EXPECT_FALSE(refreshes());
  EXPECT_THAT(refresher.errors(), testing::Contains(testing::StartsWith("origin-1")));
}

TEST_F(RefresherTest, OfTwoRepliesTheHigherAcceptedPositionMustCommit) {
  c.host.kill();
  a.accepted = broadcast.state().position() + 1;
  EXPECT_FALSE(refreshes());
  broadcast.publish();
  EXPECT_TRUE(refreshes());
  EXPECT_EQ(refresher.state().position(), a.accepted);
}

TEST_F(RefresherTest, OfThreeRepliesTheMedianIsEnough) {
  a.accepted = broadcast.state().position() + 1;
  EXPECT_TRUE(refreshes());
  b.accepted = a.accepted;
  EXPECT_FALSE(refreshes());
}

TEST_F(RefresherTest, ALaggingOriginHoldsNothingBack) {
  cache::Broadcast behind;
  a.broadcast = &behind;
  c.host.kill();
  for (std::size_t i = 0; i < cache::LogPublisher::kFewEntries + 1; ++i) broadcast.publish();
  EXPECT_TRUE(refreshes());
  EXPECT_EQ(refresher.state().chain(), broadcast.state().chain());
}

TEST_F(RefresherTest, AForkedOriginDoesNotCount) {
  cache::Broadcast fork(1, "other");
  fork.publish();
  broadcast.publish();
  ASSERT_TRUE(refreshes());
  a.broadcast = &fork;
  c.host.kill();
  EXPECT_FALSE(refreshes());
}

TEST_F(RefresherTest, OriginsThatHaveLostTheirHistoryGiveNoRefresh) {
  for (int i = 0; i < 100; ++i) broadcast.publish();
  ASSERT_TRUE(refreshes());
  cache::Broadcast anew(1, "other");
  a.broadcast = b.broadcast = c.broadcast = &anew;
  EXPECT_FALSE(refreshes());
  EXPECT_THAT(refresher.errors(), testing::Contains(testing::HasSubstr("restart this node")));
  EXPECT_GT(metrics.total("tidewave_timeline_forks_refused_total"), 0);

  a.broadcast = b.broadcast = c.broadcast = &broadcast;
  EXPECT_TRUE(refreshes());
  EXPECT_THAT(refresher.errors(), testing::IsEmpty());
}

TEST_F(RefresherTest, SuspectsALateOriginForAWhile) {
  world.run_for(1s);
  a.host.pause();
  world.run_for(250ms);
  EXPECT_TRUE(refresher.suspect(0));
  EXPECT_FALSE(refresher.suspect(1));
  a.host.resume();
  world.run_for(3s);
  EXPECT_FALSE(refresher.suspect(0));
}

TEST_F(RefresherTest, TellsTheOriginsItsPositionAndEachEdgesLastReportOnce) {
  ASSERT_TRUE(refreshes());
  const overload::Report last{"edge-0", "north", true};
  refresher.pass_on({"edge-0", "north", false});
  refresher.pass_on(last);
  world.run_for(1s);
  for (const cache::Parent* origin : {&a, &b, &c}) {
    std::vector<overload::Report> heard;
    for (const cache::Query& query : origin->queries) std::ranges::copy(query.reports, back_inserter(heard));
    EXPECT_THAT(heard, testing::ElementsAre(last));
    EXPECT_EQ(origin->queries.back().known, broadcast.state().position());
  }
}

}  // namespace
}  // namespace tidewave::shield
