// The timeline's way down the tree: origins, real shields, relays and edges, in virtual time.
#include <gmock/gmock.h>

#include "cache/tree.h"

namespace tidewave::cache {
namespace {

bool all_have_newest(const Tree& tree) {
  return std::ranges::all_of(
      tree.edges, [&](const auto& edge) { return edge.position == tree.broadcast.state().position(); });
}

// As with 256 channels: 400 entries and 100 KB a second.
void commit_busily(
    Tree& tree, Duration span, const std::function<void()>& after_each = [] {}) {
  const timeline::Master master{.variants = {{.bandwidth = 1, .other_attributes = std::string(145, 'x')}}};
  for (; span > 0s; span -= 2500us) {
    tree.broadcast.commit({{std::string(Broadcast::kChannel), timeline::SetMaster{master}}}, 2500us);
    tree.world.run_for(2500us);
    after_each();
  }
}

Duration oldest_mark(Tree& tree, Duration span) {
  Duration oldest{};
  for (; span > 0s; span -= 1ms) {
    tree.world.run_for(1ms);
    for (const Tree::EdgeNode& edge : tree.edges) oldest = std::max(oldest, edge.follower.age().value_or(1h));
  }
  return oldest;
}

TEST(Streaming, AnEntryWaitsForNoProbeInAnyTier) {
  Tree tree(1, 3, 6, 1, true);
  tree.world.run_for(1s);
  for (Duration phase{}; phase < 50ms; phase += 1ms) {
    tree.world.run_for(100ms + phase);
    tree.broadcast.commit({});
    EXPECT_TRUE(tree.world.run_until([&] { return all_have_newest(tree); }, 12ms)) << phase / 1ms;
  }
}

TEST(Streaming, MarksAreUnder50msOldAtTheLastTierThoughOneNodeOfEachHangs) {
  Tree tree(1, 3, 6, 1, true);
  tree.world.run_for(1s);
  EXPECT_LT(oldest_mark(tree, 2s) / 1ms, 50);
  tree.origins[0].host.pause();
  tree.shields[0].host.pause();
  EXPECT_LT(oldest_mark(tree, 2s) / 1ms, 50);
}

TEST(Streaming, AReportReachesTheOriginsWithoutWaitingForATimer) {
  Tree tree(1, 3, 6, 1, true);
  tree.world.run_for(1s);
  Tree::EdgeNode& edge = tree.ranked_edge(5);
  const auto is_heard = [&] {
    return std::ranges::any_of(std::exchange(tree.origins[0].queries, {}),
                               [](const Query& query) { return !query.reports.empty(); });
  };
  for (Duration phase{}; phase < 50ms; phase += 5ms) {
    tree.world.run_for(200ms + phase);
    is_heard();
    edge.follower.report({edge.host.name(), "", true});
    EXPECT_TRUE(tree.world.run_until(is_heard, 2ms)) << phase / 1ms;
  }
}

// TCP alone would try again only after 6.2 s.
TEST(Streaming, ResumesWithinASecondOfALongCut) {
  Tree tree(1, 1, 1);
  tree.world.cut_both_ways(tree.shields[0].host, tree.edges[0].host);
  tree.broadcast.commit({});
  tree.world.run_for(3500ms);
  tree.world.heal();
  EXPECT_TRUE(tree.world.run_until([&] { return all_have_newest(tree); }, 1s));
  tree.world.run_for(200ms);
  EXPECT_LT(oldest_mark(tree, 5s) / 1ms, 50);
}

TEST(Streaming, AJumpOfTheCalendarLosesNoEntry) {
  Tree tree(1, 1, 1);
  tree.broadcast.publish();
  tree.world.usual_link.delay = 40ms;
  commit_busily(tree, 1s);
  tree.edges[0].host.wall_offset += 10min;
  commit_busily(tree, 200ms);
  EXPECT_TRUE(tree.world.run_until([&] { return all_have_newest(tree); }, 100ms));
}

TEST(Backlog, OfAMinuteNeedsNoSnapshot) {
  Tree tree(1, 2, 1);
  tree.broadcast.publish();
  for (sim::Host* host : {&tree.shields[0].host, &tree.edges[0].host}) host->pause();
  commit_busily(tree, 61s);
  for (sim::Host* host : {&tree.shields[0].host, &tree.edges[0].host}) host->resume();
  commit_busily(tree, 2s);
  EXPECT_LT(tree.edges[0].follower.age().value_or(1h) / 1ms, 50);
  EXPECT_TRUE(tree.shields[0].shield.value().ready());
  EXPECT_EQ(tree.edges[0].metrics.total("tidewave_timeline_snapshots_total"), 0);
  EXPECT_EQ(tree.shields[0].metrics.value().total("tidewave_timeline_snapshots_total"), 0);
}

// One copy of 3 MB, and of what follows it, takes 7.5 s. Two would take 20 s.
TEST(Backlog, CrossesANarrowLinkOnce) {
  for (const int shields : {2, 8}) {
    Tree tree(1, shields, 1);
    tree.broadcast.publish();
    Tree::EdgeNode& edge = tree.edges[0];
    const auto pipe = std::make_shared<sim::Pipe>(sim::Pipe{5e5});
    for (Tree::ShieldNode& shield : tree.shields) tree.world.link(shield.host, edge.host).pipe = pipe;
    edge.host.pause();
    commit_busily(tree, 30s);
    edge.host.resume();
    commit_busily(tree, 11s);
    EXPECT_LT(edge.follower.age().value_or(1h) / 1ms, 100) << shields;
  }
}

TEST(Backlog, IsNotHeldUpByAParentThatTrickles) {
  for (const int slow : {0, 1}) {
    Tree tree(1, 2, 1);
    tree.broadcast.publish();
    Tree::EdgeNode& edge = tree.edges[0];
    tree.world.link(tree.shields[slow].host, edge.host).pipe = std::make_shared<sim::Pipe>(sim::Pipe{5e4});
    tree.world.link(tree.shields[1 - slow].host, edge.host).delay = 10ms;
    edge.host.pause();
    commit_busily(tree, 10s);
    edge.host.resume();
    commit_busily(tree, 1s);
    EXPECT_LT(edge.follower.age().value_or(1h) / 1ms, 100) << slow;
  }
}

TEST(Streaming, KeepsAFarShieldFreshOnALossyPath) {
  Tree tree(1, 1, 1);
  tree.broadcast.publish();
  for (Parent& origin : tree.origins) {
    tree.world.link(origin.host, tree.shields[0].host) = {.delay = 80ms, .loss = 0.02};
    tree.world.link(tree.shields[0].host, origin.host) = {.delay = 80ms, .loss = 0.02};
  }
  Duration oldest{};
  commit_busily(tree, 20s, [&] { oldest = std::max(oldest, tree.edges[0].follower.age().value_or(1h)); });
  EXPECT_LT(oldest / 1ms, 600);
}

}  // namespace
}  // namespace tidewave::cache
