// Segments on their way through regions that are 70 ms apart, and past shields that have gone silent.
#include <gmock/gmock.h>

#include <set>

#include "cache/tree.h"

namespace tidewave::cache {
namespace {

using testing::Each;
using testing::Le;

constexpr timeline::TrackId kRenditions = 6;

// Publishes rounds, and notes which transfers cross between regions.
class Rounds {
 public:
  explicit Rounds(Tree& tree) : tree_(tree) {
    tree.world.on_request = [this](const sim::Host& from, const sim::Host& to, const http::Request& request) {
      if (tree_.region_of[from.name()] == tree_.region_of[to.name()] || lost_.contains(from.name()) ||
          lost_.contains(to.name()))
        return;
      if (const auto fill = ShieldFill::parse(request))
        crossings.emplace(fill->name.text(), from.name(), to.name());
      if (const auto fill = OriginFill::parse(request))
        crossings.emplace(fill->digest.hex(), from.name(), to.name());
    };
    tree.world.run_for(1s);
  }

  // For each round, the milliseconds until every edge that is not lost had all of it.
  std::vector<std::int64_t> play(int rounds, std::size_t size = 20'000) {
    crossings.clear();
    most_origin_fetches = 0;
    std::vector<std::int64_t> times(rounds);
    for (std::int64_t& time : times) time = play_round(size) / 1ms;
    return times;
  }

  void pause(const std::string& node) {
    tree_.world.find_host(node)->pause();
    lost_.insert(node);
  }
  void resume_all() {
    for (const std::string& node : std::exchange(lost_, {})) tree_.world.find_host(node)->resume();
  }

  std::set<std::tuple<std::string, std::string, std::string>> crossings;
  int most_origin_fetches = 0;

 private:
  Duration play_round(std::size_t size) {
    const Duration began = tree_.world.elapsed();
    std::vector<ObjectRef> round(kRenditions);
    for (timeline::TrackId track = 0; track < kRenditions; ++track)
      round[track] = tree_.broadcast.publish(track, size);
    const auto has_round = [&](Tree::EdgeNode& edge) {
      return lost_.contains(edge.host.name()) || std::ranges::all_of(round, [&](const ObjectRef& ref) {
               return edge.cache.filler().stored(ref).has_value();
             });
    };
    while (!std::ranges::all_of(tree_.edges, has_round) && tree_.world.elapsed() < began + 10s)
      tree_.world.run_for(10ms);
    const Duration time = tree_.world.elapsed() - began;
    tree_.world.run_for(std::max<Duration>(2s - time, 0s));
    for (const ObjectRef& ref : round)
      most_origin_fetches = std::max(most_origin_fetches, tree_.origin_fetches(ref));
    return time;
  }

  Tree& tree_;
  std::set<std::string> lost_;
};

TEST(Regions, ASegmentEntersEachOnceAndCostsOneOriginFetch) {
  // The larger size is spread over two shields of each region.
  for (const std::size_t size : {20'000, 1'100'000}) {
    Tree tree(1, 12, 24, kRenditions, false, 3);
    Rounds rounds(tree);
    EXPECT_THAT(rounds.play(2, size), Each(Le(250)));
    EXPECT_EQ(rounds.crossings.size(), 2 * kRenditions * 2);
    EXPECT_EQ(rounds.most_origin_fetches, 1);
    for (Tree::EdgeNode& edge : tree.edges)
      EXPECT_EQ(tree.region_of.at(edge.follower.last_heard()), tree.region_of.at(edge.host.name()));
  }
}

TEST(Regions, OneThatGoesSilentHoldsUpTheOthersOnlyAtFirst) {
  for (std::uint64_t seed = 0; seed < 3; ++seed) {
    Tree tree(seed, 18, 9, kRenditions, false, 3);
    Rounds rounds(tree);
    rounds.play(1);
    for (const auto& [node, region] : tree.region_of) {
      if (region == fmt::format("region-{}", seed)) rounds.pause(node);
    }
    EXPECT_THAT(rounds.play(3), Each(Le(1000))) << seed;
    EXPECT_LE(rounds.most_origin_fetches, 6);
    rounds.play(2);
    EXPECT_THAT(rounds.play(3), Each(Le(250))) << seed;
    EXPECT_EQ(rounds.crossings.size(), 3 * kRenditions);
    EXPECT_EQ(rounds.most_origin_fetches, 1);

    rounds.resume_all();
    EXPECT_THAT(rounds.play(2), Each(Le(1000))) << seed;
    EXPECT_THAT(rounds.play(2), Each(Le(250))) << seed;
    EXPECT_EQ(rounds.crossings.size(), 2 * kRenditions * 2);
    EXPECT_EQ(rounds.most_origin_fetches, 1);
  }
}

TEST(Regions, AShieldThatHasJustStoppedHoldsUpNoViewerForHalfASecond) {
  for (std::size_t stopped = 0; stopped < 6; ++stopped) {
    Tree tree(stopped, 6, 3, kRenditions, false, 3);
    Rounds rounds(tree);
    rounds.play(4);
    // Nobody watches these, so only their keepers have them.
    std::vector<ObjectRef> cold;
    for (int round = 0; round < 2; ++round) {
      for (timeline::TrackId track = 0; track < kRenditions; ++track) {
        const ObjectRef ref = tree.broadcast.publish(track, 2000 + stopped);
        if (round == 0) cold.push_back(ref);
      }
    }
    tree.world.run_for(1s);
    tree.shields[stopped].host.pause();
    EXPECT_LT(tree.serve_everywhere(cold).value_or(10s) / 1ms, 500) << stopped;
  }
}

// A site lists at once what none of its viewers watch, so a newcomer may ask for it before any shield has it.
TEST(Regions, NorDoesOneThatStopsAsAnUnwatchedSegmentIsPublished) {
  for (std::uint64_t seed = 0; seed < 24; ++seed) {
    for (const Duration asked_after : {80ms, 200ms, 400ms}) {
      Tree tree(seed, 6, 3, kRenditions, false, 3);
      Rounds rounds(tree);
      rounds.play(4);
      for (Tree::EdgeNode& edge : tree.edges) edge.has_viewers = false;
      tree.shields[seed % 6].host.pause();
      std::vector<ObjectRef> round(kRenditions);
      for (timeline::TrackId track = 0; track < kRenditions; ++track)
        round[track] = tree.broadcast.publish(track, 2000 + seed);
      EXPECT_LT(tree.serve_everywhere(round, asked_after).value_or(10s) / 1ms, 400)
          << seed << " " << asked_after / 1ms;
      for (const ObjectRef& ref : round) EXPECT_LE(tree.origin_fetches(ref), 2);
    }
  }
}

// A channel's first playlist has its newest segments prefetched, and the viewer asks for them a moment later.
TEST(Regions, NorIfTheViewerJoinsAPrefetchThroughItsCell) {
  for (std::uint64_t seed = 0; seed < 24; ++seed) {
    Tree tree(seed, 6, 9, kRenditions, true, 3);
    Rounds rounds(tree);
    rounds.play(4);
    for (Tree::EdgeNode& edge : tree.edges) edge.has_viewers = false;
    tree.shields[seed % 6].host.pause();
    std::vector<ObjectRef> round(kRenditions);
    for (timeline::TrackId track = 0; track < kRenditions; ++track)
      round[track] = tree.broadcast.publish(track, 2000 + seed);
    const auto at_members = [&](const auto& ask) {
      for (Tree::EdgeNode& edge : tree.edges) {
        for (const ObjectRef& ref : round) {
          if (!edge.follower.is_relay()) ask(edge.cache, ref);
        }
      }
    };
    tree.world.run_for(80ms);
    at_members([](SegmentCache& cache, const ObjectRef& ref) { cache.prefetch(ref); });
    tree.world.run_for(20ms);
    int missing = 0;
    at_members([&](SegmentCache& cache, const ObjectRef& ref) {
      ++missing;
      cache.get(ref, [&](const Result<VerifiedBody>& body, Lookup) { missing -= body ? 1 : 0; });
    });
    ASSERT_GT(missing, 0);
    const Duration began = tree.world.elapsed();
    ASSERT_TRUE(tree.world.run_until([&] { return missing == 0; }, 10s));
    EXPECT_LT((tree.world.elapsed() - began) / 1ms, 320) << seed;
  }
}

// Each pair of an edge and a shield that have not spoken since one of them started costs a TLS handshake.
TEST(Regions, OneThatReturnsCostsFewConnectionsWithTheOthers) {
  constexpr int kEdgesInRegion = 4;
  Tree tree(1, 39, 3 * kEdgesInRegion, 1, false, 3);
  tree.world.run_for(12s);
  const auto returns = [&](const sim::Host& host) { return tree.region_of[host.name()] == "region-1"; };
  std::set<std::pair<std::string, std::string>> outward;
  std::set<std::pair<std::string, std::string>> inward;
  tree.world.on_request = [&](const sim::Host& from, const sim::Host& to, const http::Request&) {
    if (from.name().starts_with("edge") && returns(from) != returns(to))
      (returns(from) ? outward : inward).emplace(from.name(), to.name());
  };
  for (Tree::EdgeNode& edge : tree.edges) {
    if (returns(edge.host)) tree.restart(edge);
  }
  for (Tree::ShieldNode& shield : tree.shields) {
    if (returns(shield.host)) tree.restart(shield);
    // Handshakes make all shields slow for a moment.
    for (Tree::EdgeNode& edge : tree.edges) tree.world.link(shield.host, edge.host).delay += 280ms;
  }
  tree.world.run_for(5s);
  EXPECT_LE(outward.size(), 4 * kEdgesInRegion);
  EXPECT_LE(inward.size(), 4 * kEdgesInRegion);
  EXPECT_TRUE(tree.serve_everywhere({tree.broadcast.publish()}, 1s));
}

TEST(Regions, EdgesWhoseShieldsAreLateOrHangSearchOnlyTwoOfTheOthers) {
  for (const bool edges_start : {true, false}) {
    Tree tree(1, 39, 6, 1, false, 3);
    tree.world.run_for(5s);
    std::map<std::string, std::set<std::string>> called;
    tree.world.on_request = [&](const sim::Host& from, const sim::Host& to, const http::Request&) {
      if (tree.region_of[to.name()] != "region-1") called[from.name()].insert(to.name());
    };
    for (Tree::ShieldNode& shield : tree.shields) {
      if (tree.region_of[shield.host.name()] == "region-1") shield.host.pause();
    }
    for (Tree::EdgeNode& edge : tree.edges) {
      if (edges_start) tree.restart(edge);
    }
    tree.world.run_for(4s);
    for (Tree::EdgeNode& edge : tree.edges) {
      if (tree.region_of[edge.host.name()] != "region-1") continue;
      EXPECT_EQ(called[edge.host.name()].size(), 2) << edges_start;
      EXPECT_THAT(edge.follower.age(), testing::Optional(Le(300ms)));
    }
  }
}

TEST(Regions, AnEdgeThatReachesOnlyOneFarShieldFindsItInTime) {
  for (const std::size_t only : {2, 17, 38}) {
    Tree tree(1, 39, 1, 1, false, 3);
    tree.world.run_for(4s);
    for (Tree::ShieldNode& shield : tree.shields) {
      if (&shield != &tree.shields[only]) tree.world.cut_both_ways(shield.host, tree.edges[0].host);
    }
    tree.world.run_for(2s);
    EXPECT_EQ(tree.edges[0].follower.last_heard(), tree.shields[only].host.name());
  }
}

TEST(Regions, EdgesWhoseShieldsAreAllSilentUseOtherRegions) {
  Tree tree(1, 24, 6, kRenditions, false, 3);
  Rounds rounds(tree);
  rounds.play(1);
  for (const Member& shield : tree.fleet.shields) {
    if (shield.region == "region-0") rounds.pause(shield.name);
  }
  EXPECT_THAT(rounds.play(2), Each(Le(2000)));
  EXPECT_THAT(rounds.play(4), Each(Le(1000)));
}

TEST(SilentShields, AThirdOfThemAreWaitedForOnlyAtFirst) {
  Tree tree(1, 39, 6, kRenditions);
  Rounds rounds(tree);
  rounds.play(1);
  for (std::size_t nth = 0; nth < 13; ++nth) rounds.pause(tree.fleet.shields[nth].name);
  EXPECT_THAT(rounds.play(4), Each(Le(2000)));
  EXPECT_THAT(rounds.play(8), Each(Le(250)));
  EXPECT_EQ(rounds.most_origin_fetches, 1);
  EXPECT_EQ(tree.edges[0].metrics.total("tidewave_cache_silent_shields"), 13);
  rounds.resume_all();
  rounds.play(1);
  EXPECT_EQ(tree.edges[0].metrics.total("tidewave_cache_silent_shields"), 0);
}

}  // namespace
}  // namespace tidewave::cache
