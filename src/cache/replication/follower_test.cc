#include "cache/replication/follower.h"

#include <gmock/gmock.h>

#include <deque>

#include "cache/parent.h"

namespace tidewave::cache {
namespace {

class FollowerTest : public testing::Test {
 protected:
  void start(int shield_count) {
    while (std::ssize(shields) < shield_count) {
      const std::string name = fmt::format("shield-{}", shields.size());
      fleet.shields.push_back(shields.emplace_back(world, name, broadcast).member());
    }
    follower.emplace(host, host, metrics, fleet, "edge-0", [this](const Refresh& refresh) {
      refreshes.push_back(refresh);
      newest_began = std::max(newest_began, refresh.began);
    });
  }

  // The shields that are asked at the full rate during the next second.
  std::vector<Parent*> polled() {
    for (Parent& shield : shields) shield.queries.clear();
    world.run_for(1s);
    std::vector<Parent*> found;
    for (Parent& shield : shields) {
      if (shield.queries.size() >= 19) found.push_back(&shield);
    }
    return found;
  }

  Duration staleness() const { return host.now() - newest_began; }

  sim::World world;
  Broadcast broadcast;
  std::deque<Parent> shields;
  Fleet fleet{.cluster_id = std::string(Parent::kCluster)};
  sim::Host& host = world.add_host("edge-0");
  metrics::Registry metrics;
  std::optional<Follower> follower;
  std::vector<Refresh> refreshes;
  Instant newest_began;
};

TEST_F(FollowerTest, CountsAgeBackFromWhenItAskedAndAllowsForASlowShieldClock) {
  world.usual_link = {.delay = 100ms, .jitter = 0ms};
  start(1);
  shields[0].age = 30ms;
  world.run_for(1s);
  ASSERT_FALSE(refreshes.empty());
  for (const Refresh& refresh : refreshes) EXPECT_EQ(refresh.received - refresh.began, 200ms + 36ms);
}

TEST_F(FollowerTest, OneStoppedShieldCostsNothingAndIsReturnedTo) {
  start(8);
  const std::vector<Parent*> home = polled();
  ASSERT_EQ(home.size(), 2);
  home[0]->host.pause();
  EXPECT_FALSE(world.run_until([&] { return staleness() > kRefreshInterval + 2ms; }, 3s));
  EXPECT_EQ(polled().size(), 2);

  home[0]->host.resume();
  world.run_for(2s);
  EXPECT_EQ(polled(), home);
}

TEST_F(FollowerTest, LeavesShieldsThatHaveGoneStale) {
  start(8);
  for (Parent* shield : polled()) shield->age = 1h;
  world.run_for(700ms);
  EXPECT_LT(staleness(), 100ms);
}

TEST_F(FollowerTest, FindsTheOnlyShieldWithinReach) {
  start(40);
  world.run_for(1s);
  for (std::size_t reachable = 0; reachable < shields.size(); reachable += 7) {
    world.heal();
    for (Parent& shield : shields) {
      if (&shield != &shields[reachable]) world.cut_both_ways(host, shield.host);
    }
    world.run_for(1600ms);
    EXPECT_LT(staleness(), 100ms);
    EXPECT_EQ(follower->last_heard(), shields[reachable].host.name());
  }
}

TEST_F(FollowerTest, FindsAShieldThatComesWithinReachHoweverLongTheSearchHasFailed) {
  for (const int count : {3, 40, 150}) {
    start(count);
    for (std::size_t reachable = 0; reachable < shields.size(); reachable += 1 + count / 10) {
      for (Parent& shield : shields) world.cut_both_ways(host, shield.host);
      world.run_for(5s + 130ms * reachable);
      world.heal();
      for (Parent& shield : shields) {
        if (&shield != &shields[reachable]) world.cut_both_ways(host, shield.host);
      }
      EXPECT_TRUE(world.run_until([&] { return staleness() < 100ms; }, 2600ms)) << count << ", " << reachable;
    }
  }
}

TEST_F(FollowerTest, DoesNotHammerShieldsThatAreAllTooBusyToAnswer) {
  start(40);
  for (Parent& shield : shields) shield.host.pause();
  world.run_for(10s);
  for (Parent& shield : shields) shield.host.resume();
  world.run_for(1ms);
  std::size_t queries = 0;
  for (const Parent& shield : shields) queries += shield.queries.size();
  // Once in 2.5 s each, which an edge needs to be sure of 4 s, and its own two once a second.
  EXPECT_LE(queries, 40 * 4 + 2 * 10);
}

TEST_F(FollowerTest, ARelayThatLeansOnAHelperAsksItAndTheShieldsForPlaces) {
  fleet.edges.push_back({"edge-0", {"edge-0", 80}});
  start(1);
  Parent helper(world, "edge-1", broadcast);
  follower->lean_on(helper.member());
  for (int step = 0; step < 20; ++step) {
    follower->places().report({.id = overload::edge_id("edge-0")}, host.now());
    world.run_for(50ms);
  }
  const auto wants_table = [](const Query& query) { return query.places.wants_table; };
  const auto tells_places = [](const Query& query) { return !query.places.heard.empty(); };
  EXPECT_GE(std::ranges::count_if(shields[0].queries, wants_table), 9);
  EXPECT_GE(std::ranges::count_if(helper.queries, wants_table), 9);
  EXPECT_GE(std::ranges::count_if(shields[0].queries, tells_places), 9);
  EXPECT_EQ(std::ranges::count_if(helper.queries, tells_places), 0);
}

TEST_F(FollowerTest, AColdEdgeTakesOneSnapshot) {
  for (std::size_t i = 0; i < LogPublisher::kFewEntries + 10; ++i) broadcast.publish();
  start(4);
  world.run_for(200ms);
  broadcast.publish();
  world.run_for(200ms);
  ASSERT_FALSE(refreshes.empty());
  EXPECT_EQ(refreshes.back().state.chain(), broadcast.state().chain());
  int snapshots = 0;
  for (const Parent& shield : shields) snapshots += shield.snapshots;
  EXPECT_EQ(snapshots, 1);
}

TEST_F(FollowerTest, RefusesAForkWhetherBehindLevelOrAhead) {
  Broadcast fork(1, "other");
  broadcast.publish();
  broadcast.publish();
  start(1);
  world.run_for(175ms);
  refreshes.clear();
  shields[0].broadcast = &fork;
  for (int i = 0; i < 4; ++i) {
    fork.publish();
    world.run_for(200ms);
  }
  EXPECT_TRUE(refreshes.empty());
  EXPECT_THAT(follower->last_error(), testing::HasSubstr("timeline differs"));
}

TEST_F(FollowerTest, RefusesTheSnapshotOfAForkThatListsOtherSegments) {
  Broadcast fork(1, "other");
  broadcast.publish();
  start(1);
  world.run_for(175ms);
  ASSERT_FALSE(refreshes.empty());
  refreshes.clear();
  for (int i = 0; i < 4; ++i) fork.publish();
  fork.feed.reset(fork.state());  // As in a shield that has just restarted.
  shields[0].broadcast = &fork;
  world.run_for(20s);
  EXPECT_TRUE(refreshes.empty());
  EXPECT_THAT(follower->last_error(), testing::HasSubstr("timeline differs"));
  EXPECT_LE(shields[0].snapshots, 5);

  for (int i = 0; i < 4; ++i) broadcast.publish();
  broadcast.feed.reset(broadcast.state());
  shields[0].broadcast = &broadcast;
  world.run_for(6s);
  ASSERT_FALSE(refreshes.empty());
  EXPECT_EQ(refreshes.back().state.chain(), broadcast.state().chain());
}

TEST_F(FollowerTest, AnotherClusterGivesNoRefresh) {
  start(1);
  shields[0].cluster_id = "other";
  world.run_for(1s);
  EXPECT_TRUE(refreshes.empty());
  EXPECT_THAT(follower->last_error(), testing::HasSubstr("belongs to cluster other"));
}

TEST_F(FollowerTest, FollowsAChangedListOfShields) {
  start(4);
  const Member drained = polled().front()->member();
  std::erase(fleet.shields, drained);
  follower->reconfigure(fleet);
  world.run_for(200ms);
  const std::vector<Parent*> now_polled = polled();
  EXPECT_EQ(now_polled.size(), 2);
  for (const Parent* shield : now_polled) EXPECT_NE(shield->member(), drained);

  fleet.shields.clear();
  follower->reconfigure(fleet);
  EXPECT_TRUE(polled().empty());
}

}  // namespace
}  // namespace tidewave::cache
