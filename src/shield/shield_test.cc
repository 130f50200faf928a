#include "shield/shield.h"

#include <gmock/gmock.h>

#include "cache/tree.h"

namespace tidewave::shield {
namespace {

using cache::ObjectRef;
using cache::Tree;
using testing::Lt;
using testing::Optional;

// From a segment's commit until edges list it.
constexpr Duration kListedAfter = 360ms;
constexpr std::size_t kLarge = 500'000;

enum class Fault : std::uint8_t { kNone, kKilled, kPowerCut, kStopped, kTrickling, kCutFromOrigins };

void strike(Tree& tree, sim::Host& host, Fault fault) {
  if (fault == Fault::kKilled) host.kill();
  if (fault == Fault::kPowerCut) host.cut_power();
  if (fault == Fault::kStopped) host.pause();
  if (fault == Fault::kTrickling) host.egress_bytes_per_second = 100'000;
  if (fault == Fault::kCutFromOrigins) {
    for (cache::Parent& origin : tree.origins) tree.world.cut_both_ways(host, origin.host);
  }
}

int status_of(Tree& tree, const std::optional<Caller>& identity, const std::string& target) {
  sim::Host& caller = tree.edges[0].host;
  caller.identity = identity;
  int status = 0;
  const Handle call =
      caller.send(tree.fleet.shields[0].address, {.target = target},
                  [&](const Result<http::Response>& response) { status = response.value().status; });
  tree.world.run_until([&] { return status != 0; }, 10s);
  return status;
}

TEST(Shield, AHealthyTreeFetchesEachSegmentOnce) {
  Tree tree(1, 40, 250);
  for (const std::size_t size : {std::size_t{1000}, std::size_t{20'000}, kLarge}) {
    const ObjectRef ref = tree.broadcast.publish(0, size);
    EXPECT_THAT(tree.serve_everywhere({ref}, kListedAfter), Optional(0us));
    EXPECT_EQ(tree.origin_fetches(ref), 1);
  }
  for (const Tree::EdgeNode& edge : tree.edges)
    EXPECT_EQ(edge.metrics.total("tidewave_cache_hedges_total"), 0);
}

TEST(Shield, EdgesThatHedgeCostTheOriginsNothing) {
  Tree tree(1, 8, 30);
  const ObjectRef ref = tree.broadcast.publish();
  for (Tree::EdgeNode& edge : tree.edges) tree.world.cut_both_ways(edge.host, tree.ranked(ref, 0).host);
  EXPECT_THAT(tree.serve_everywhere({ref}, kListedAfter), Optional(0us));
  EXPECT_EQ(tree.origin_fetches(ref), 1);
}

TEST(Shield, TheBoundHoldsWithAnyShieldAndAnyOriginFaulty) {
  constexpr std::array kShieldFaults{Fault::kNone,    Fault::kKilled,    Fault::kPowerCut,
                                     Fault::kStopped, Fault::kTrickling, Fault::kCutFromOrigins};
  for (std::uint64_t seed = 0; seed < 180; ++seed) {
    SCOPED_TRACE(seed);
    const Fault shield_fault = kShieldFaults[seed % 6];
    const Fault origin_fault = kShieldFaults[seed / 6 % 5];
    Tree tree(seed, 8, seed % 7 < 3 ? 10 : 40);
    const ObjectRef ref = tree.broadcast.publish(0, kLarge + seed);
    sim::Host& shield = tree.ranked(ref, seed / 30 % 3).host;
    strike(tree, shield, shield_fault);
    strike(tree, tree.origins[tree.world.below(2)].host, origin_fault);

    EXPECT_THAT(tree.serve_everywhere({ref}, kListedAfter), Optional(Lt(100ms)));
    if (shield.paused()) shield.resume();
    tree.world.run_for(4s);
    EXPECT_LE(tree.origin_fetches(ref), 4);
  }
}

TEST(Shield, OneThatIsHeardButHearsNoOriginAsksThemOnlyTwice) {
  Tree tree(1, 4, 1);
  const ObjectRef ref = tree.broadcast.publish();
  sim::Host& top = tree.ranked(ref, 0).host;
  tree.world.on_request = [&](const sim::Host& from, const sim::Host&, const http::Request& request) {
    if (&from != &top || !cache::OriginFill::parse(request)) return;
    for (cache::Parent& origin : tree.origins) tree.world.link(origin.host, top).cut = true;
  };
  Handle call;
  for (int second = 0; second < 20; ++second) {
    call = tree.edges[0].host.send({top.name(), 80}, {.target = cache::ShieldFill::target(ref)},
                                   [](const auto&) {});
    tree.world.run_for(1s);
  }
  EXPECT_EQ(tree.origin_fetches(ref), 2 + 1);
}

TEST(Shield, SlowOriginsDoNotBringTheOtherShieldsToThem) {
  Tree tree(1, 16, 100);
  for (cache::Parent& origin : tree.origins) origin.read_time = 2800ms;
  const ObjectRef ref = tree.broadcast.publish(0, kLarge);
  EXPECT_THAT(tree.serve_everywhere({ref}), Optional(Lt(4s)));
  EXPECT_LE(tree.origin_fetches(ref), 4);
}

TEST(Shield, TheNextInRankStepsInWhenBothKeepersAreGone) {
  for (const Fault fault : {Fault::kKilled, Fault::kPowerCut, Fault::kCutFromOrigins}) {
    Tree tree(1, 8, 40);
    const ObjectRef ref = tree.broadcast.publish(0, kLarge);
    strike(tree, tree.ranked(ref, 0).host, fault);
    strike(tree, tree.ranked(ref, 1).host, fault);
    EXPECT_THAT(tree.serve_everywhere({ref}), Optional(Lt(4s)));
    EXPECT_LE(tree.origin_fetches(ref), 2);
  }
}

TEST(Shield, AShieldsDeathAndColdReturnSendNoRewindToAnOrigin) {
  Tree tree(1, 4, 5);
  for (Tree::EdgeNode& edge : tree.edges) edge.host.pause();
  std::vector<ObjectRef> old;
  for (timeline::Number number = 0; number < 100; ++number) {
    tree.broadcast.publish();
    tree.world.run_for(100ms);
  }
  old.reserve(80);
  for (timeline::Number number = 0; number < 80; ++number) old.push_back(tree.broadcast.ref(0, number));
  for (Tree::EdgeNode& edge : tree.edges) edge.host.resume();
  const std::vector<ObjectRef> while_dead(old.begin(), old.begin() + 40);

  tree.shields[0].host.kill();
  EXPECT_THAT(tree.serve_everywhere(while_dead), Optional(Lt(20ms)));
  for (const ObjectRef& ref : old) EXPECT_EQ(tree.origin_fetches(ref), 1);

  tree.restart(tree.shields[0]);
  EXPECT_THAT(tree.serve_everywhere(old), Optional(Lt(50ms)));
  for (const ObjectRef& ref : old) EXPECT_EQ(tree.origin_fetches(ref), 1);
}

TEST(Shield, EdgesWhoseListsDisagreeCostNoExtraFetch) {
  Tree tree(1, 8, 30);
  for (Tree::EdgeNode& edge : tree.edges) {
    Fleet own = tree.fleet;
    std::erase_if(own.shields, [&](const Member&) { return tree.world.chance(0.5); });
    own.shields.push_back({"gone", {"gone", 80}});
    own.shields.push_back(tree.fleet.shields[tree.world.below(8)]);
    edge.cache.reconfigure(own, 64 << 20);
  }
  for (int i = 0; i < 10; ++i) {
    const ObjectRef ref = tree.broadcast.publish();
    EXPECT_THAT(tree.serve_everywhere({ref}, kListedAfter), Optional(0us));
    EXPECT_EQ(tree.origin_fetches(ref), 1);
  }
}

TEST(Shield, ShieldsWhoseListsDisagreeMakeNoLoop) {
  Tree tree(1, 8, 40);
  for (Tree::ShieldNode& node : tree.shields) {
    Fleet own = tree.fleet;
    own.shields.erase(own.shields.begin() + tree.world.below(8));
    node.shield->reconfigure(own, {});
  }
  for (int i = 0; i < 20; ++i) {
    const ObjectRef ref = tree.broadcast.publish(0, kLarge);
    EXPECT_THAT(tree.serve_everywhere({ref}, 100ms), Optional(0us));
    EXPECT_LE(tree.origin_fetches(ref), 2);
  }
}

TEST(Shield, AnEdgeThatReachesOneShieldIsServedInTime) {
  Tree tree(1, 40, 1);
  for (std::size_t i = 1; i < tree.shields.size(); ++i) {
    tree.world.cut_both_ways(tree.edges[0].host, tree.shields[i].host);
  }
  tree.world.run_for(2s);
  for (int i = 0; i < 30; ++i) {
    EXPECT_THAT(tree.serve_everywhere({tree.broadcast.publish()}, kListedAfter), Optional(Lt(100ms)));
  }
}

TEST(Shield, SpreadingAHotSegmentBeatsOneShieldsLink) {
  Tree tree(1, 20, 100);
  constexpr double kLink = 12.5e6;
  for (Tree::ShieldNode& node : tree.shields) node.host.egress_bytes_per_second = kLink;
  for (int i = 0; i < 3; ++i) {
    const ObjectRef ref = tree.broadcast.publish(0, kLarge);
    EXPECT_THAT(tree.serve_everywhere({ref}, 50ms), Optional(Lt(from_seconds(100 * kLarge / kLink / 4))));
    EXPECT_EQ(tree.origin_fetches(ref), 1);
  }
}

TEST(Shield, WrongPiecesFromOneShieldAreNeverServed) {
  for (const double link : {0.0, 1e6}) {
    Tree tree(1, 4, 2);
    tree.serve_everywhere({tree.broadcast.publish(0, kLarge)}, 1s);
    for (Tree::ShieldNode& node : tree.shields) node.host.egress_bytes_per_second = link;
    cache::Corrupter corrupter(*tree.shields[0].shield, [] { return true; });
    tree.shields[0].host.serve(80, corrupter);
    for (int i = 0; i < 12; ++i)
      EXPECT_THAT(tree.serve_everywhere({tree.broadcast.publish(0, kLarge)}), Optional(Lt(4s)));
    EXPECT_GT(tree.edges[0].metrics.total("tidewave_cache_checksum_failures_total"), 0);
  }
}

TEST(Shield, AnHonestShieldIsNotBlamedForAnothersWrongPiece) {
  Tree tree(1, 2, 1);
  tree.serve_everywhere({tree.broadcast.publish(0, kLarge)}, 1s);
  for (Tree::ShieldNode& node : tree.shields) node.host.egress_bytes_per_second = 1e6;
  cache::Corrupter corrupter(*tree.shields[0].shield, [] { return true; });
  tree.shields[0].host.serve(80, corrupter);
  for (int i = 0; i < 12; ++i)
    EXPECT_THAT(tree.serve_everywhere({tree.broadcast.publish(0, kLarge)}), Optional(Lt(3s)));
}

TEST(Shield, ASegmentLargerThanItsMemoryIsNotFetchedForEachPiece) {
  Tree tree(1, 1, 1);
  tree.serve_everywhere({tree.broadcast.publish()}, 1s);
  tree.shields[0].shield->reconfigure(tree.fleet, {.cache_memory = {kLarge / 2}});
  const ObjectRef ref = tree.broadcast.publish(0, kLarge);
  EXPECT_THAT(tree.serve_everywhere({ref}), Optional(Lt(200ms)));
  // The prefetch may have been over, and dropped, before the edge asked.
  EXPECT_LE(tree.origin_fetches(ref), 2);
}

TEST(Shield, FetchesNothingThatTheTimelineDoesNotList) {
  Tree tree(1, 1, 1);
  ObjectRef ref = tree.broadcast.publish();
  EXPECT_EQ(status_of(tree, Caller{"edge-0", Role::kEdge}, cache::ShieldFill::target(ref)), 200);
  ++ref.name.checksum_prefix;
  EXPECT_EQ(status_of(tree, Caller{"edge-0", Role::kEdge}, cache::ShieldFill::target(ref)), 404);
  ++ref.located.position;
  EXPECT_EQ(status_of(tree, Caller{"edge-0", Role::kEdge}, cache::ShieldFill::target(ref)),
            cache::kStatusAskAgain);
  EXPECT_EQ(status_of(tree, Caller{"edge-0", Role::kEdge}, "/fill/match/1"), 404);
  EXPECT_EQ(tree.origin_fetches(ref), 1);
}

TEST(Shield, EveryCacheHasMetEveryShieldBeforeItNeedsOne) {
  Tree tree(1, 40, 2);
  std::set<std::pair<std::string, std::string>> links;
  tree.world.on_request = [&](const sim::Host& from, const sim::Host& to, const http::Request&) {
    if (to.name().starts_with("shield")) links.emplace(from.name(), to.name());
  };
  tree.world.run_for(12s);
  EXPECT_EQ(links.size(), 40 * 39 + 2 * 40);
}

TEST(Shield, ServesOnlyListedCachesAndRouters) {
  Tree tree(1, 1, 1);
  EXPECT_EQ(status_of(tree, std::nullopt, "/snapshot"), 401);
  EXPECT_EQ(
      status_of(tree, Caller{"origin-0", Role::kOrigin}, cache::ShieldFill::target(tree.broadcast.publish())),
      401);
  EXPECT_EQ(status_of(tree, Caller{"shield-1", Role::kShield}, "/snapshot"), 200);
}

TEST(Shield, IsReadyOnlyWhileItFollowsTheOrigins) {
  Tree tree(1, 1, 0);
  const Shield& shield = *tree.shields[0].shield;
  EXPECT_TRUE(shield.ready());
  tree.origins[0].host.kill();
  tree.origins[1].host.kill();
  tree.world.run_for(3s);
  EXPECT_THAT(shield.ready().error().message, testing::HasSubstr("origin-1"));
  EXPECT_EQ(shield.status().problems.at(0).severity, Problem::Severity::kCritical);
}

}  // namespace
}  // namespace tidewave::shield
