// What only a large fleet meets: several shields that are slow at once, and some edge that is always in
// trouble.
#include <gmock/gmock.h>

#include "cache/tree.h"

namespace tidewave::cache {
namespace {

constexpr std::array<std::size_t, 6> kLadder{10'000, 20'000, 40'000, 75'000, 125'000, 200'000};
constexpr int kRegionCount = 3;

enum class Slowness : std::uint8_t { kStarved, kDelayed, kLossy, kNarrow };

class LargeFleet {
 public:
  LargeFleet(std::uint64_t seed, int edges, bool cells, int calm_rounds)
      : tree_(seed, 39, edges, kLadder.size(), cells, kRegionCount) {
    world_.run_for(10s);
    play(calm_rounds);
    slowest = {};
  }

  // Two of the first region's thirteen shields share a machine that becomes slow, and a third dies.
  void slow_down_a_machine(Slowness slowness) {
    for (std::size_t nth = 0; nth < 2; ++nth) slow_.push_back(&tree_.shields[nth * kRegionCount].host);
    Tree::ShieldNode& third = tree_.shields[slow_.size() * kRegionCount];
    third.host.kill();
    third.shield.reset();
    if (slowness == Slowness::kStarved) starve();
    const auto pipe = std::make_shared<sim::Pipe>(sim::Pipe{60'000});
    for (const auto& [name, region] : tree_.region_of) {
      const sim::Host& other = *world_.find_host(name);
      for (const sim::Host* shield : slow_) {
        if (slowness == Slowness::kNarrow) world_.link(*shield, other).pipe = pipe;
        for (sim::Link* link : {&world_.link(*shield, other), &world_.link(other, *shield)}) {
          if (slowness == Slowness::kDelayed) link->jitter = 700ms;
          if (slowness == Slowness::kLossy) link->loss = 0.3;
        }
      }
    }
  }

  void silence_a_region() {
    for (const auto& [name, region] : tree_.region_of) {
      if (region == "region-1") world_.find_host(name)->pause();
    }
    // As many channels do, so that some segment meets every order of shields.
    for (int channel = 0; channel < 6; ++channel) {
      publish_round();
      world_.run_for(100ms);
    }
  }

  void play(int rounds) {
    for (Duration at{}; at < rounds * 2s; at += 20ms) {
      if (at % 2s == 0s) publish_round();
      world_.run_for(20ms);
      std::erase_if(awaited_, [&](const auto& one) {
        slowest = std::max(slowest, world_.elapsed() - one.second);
        return std::ranges::all_of(tree_.edges, [&](auto& edge) {
          return edge.host.paused() || edge.cache.filler().stored(one.first).has_value();
        });
      });
      const auto is_late = [](auto& edge) { return !edge.host.paused() && edge.cache.late(); };
      is_lowered |= std::ranges::count_if(tree_.edges, is_late) >= 2;
    }
  }

  int most_origin_fetches() {
    int most = 0;
    for (const ObjectRef& ref : published_) most = std::max(most, tree_.origin_fetches(ref));
    return most;
  }

  Duration slowest{};  // From a commit until every running edge has the segment.
  bool is_lowered = false;

 private:
  void publish_round() {
    for (std::size_t track = 0; track < kLadder.size(); ++track) {
      // The size changes the checksum, and so the shields that each seed uses.
      published_.push_back(tree_.broadcast.publish(track, kLadder.at(track) + world_.below(100)));
      awaited_.emplace_back(published_.back(), world_.elapsed());
    }
    // One edge of each region says that its link is full.
    const std::string target = ShieldFill::target(published_.back(), {.peek = true, .congested = true});
    complaints_.clear();
    for (std::size_t nth = 0; const Member& shield : tree_.fleet.shields) {
      sim::Host& edge = tree_.edges[nth++ % kRegionCount].host;
      complaints_.push_back(edge.send(shield.address, {.target = target}, [](const auto&) {}));
    }
  }

  void starve() {
    for (sim::Host* shield : slow_) shield->pause();
    const Duration pause = world_.between(20ms, 600ms);
    world_.schedule(pause, [this] {
      for (sim::Host* shield : slow_) shield->resume();
    });
    world_.schedule(pause + 2ms, [this] { starve(); });
  }

  Tree tree_;
  sim::World& world_ = tree_.world;
  std::vector<sim::Host*> slow_;
  std::vector<ObjectRef> published_;
  std::vector<std::pair<ObjectRef, Duration>> awaited_;
  std::vector<Handle> complaints_;
};

class ASlowMachineOfShields : public testing::TestWithParam<Slowness> {};

TEST_P(ASlowMachineOfShields, DelaysNoEdgeAndLowersNobody) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    LargeFleet fleet(seed, 9, true, 3);
    fleet.slow_down_a_machine(GetParam());
    fleet.play(20);
    EXPECT_LE(fleet.slowest / 1ms, 4000) << seed;
    EXPECT_FALSE(fleet.is_lowered) << seed;
    EXPECT_LE(fleet.most_origin_fetches(), 4) << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Random, ASlowMachineOfShields,
                         testing::Values(Slowness::kStarved, Slowness::kDelayed, Slowness::kLossy,
                                         Slowness::kNarrow));

TEST(ASilentRegion, HoldsUpTheOthersNoLongerForAFewEdgesWithFullLinks) {
  for (std::uint64_t seed = 0; seed < 5; ++seed) {
    LargeFleet fleet(seed, 24, false, 15);
    fleet.silence_a_region();
    fleet.play(5);
    EXPECT_LE(fleet.slowest / 1ms, 1000) << seed;
  }
}

}  // namespace
}  // namespace tidewave::cache
