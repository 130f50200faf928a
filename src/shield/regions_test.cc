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
