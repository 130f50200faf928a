#include "overload/routing/places.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/codec.h"
#include "support/known_issue.h"

namespace tidewave::overload {
namespace {

// An origin, two shields, a router, and edges that each poll one of the shields.
class Tables : public testing::Test {
 protected:
  void build(std::size_t sites, std::size_t edges_a_site) {
    for (std::size_t i = 0; i < sites * edges_a_site; ++i)
      fleet_.edges.push_back(
          {.name = fmt::format("edge-{}", i), .site = fmt::format("site-{}", i / edges_a_site)});
    for (PlacesTable* table : {&origin_, &shields_[0], &shields_[1], &router_}) table->reconfigure(fleet_);
    edges_.resize(fleet_.edges.size());
    for (std::size_t i = 0; i < edges_.size(); ++i) edges_[i].reconfigure(fleet_, fleet_.edges[i].site);
    free_.assign(edges_.size(), 10);
  }

  void poll(PlacesTable& asker, PlacesTable& parent) {
    const Bytes table = parent.answer(asker.ask(now_), now_);
    if (&asker == edges_.data()) bytes_to_first_edge_ += table.size();
    asker.hear(table, now_);
  }

  void run(Duration span, bool router_is_cut_off = false) {
    for (const Instant end = now_ + span; now_ < end; now_ += 50ms) {
      if (!router_is_cut_off) poll(router_, shields_[0]);
      for (PlacesTable& shield : shields_) poll(shield, origin_);
      for (std::size_t i = 0; i < edges_.size(); ++i) {
        if (!free_[i]) continue;
        EdgePlaces own{edge_id(fleet_.edges[i].name), free_[i].value_or(0), 0, redirecting_};
        own.census = {5, i == 0 && first_edge_asks_};
        edges_[i].report(own, now_);
        poll(edges_[i], i < relays_ ? edges_[i + 1] : shields_[i % 2]);
      }
    }
  }

  static std::uint64_t free_in(const PlacesTable& table) {
    std::uint64_t sum = 0;
    for (const SitePlaces& site : table.live()) sum += site.free;
    return sum;
  }

  Fleet fleet_;
  PlacesTable origin_;
  std::array<PlacesTable, 2> shields_;
  PlacesTable router_;
  std::vector<PlacesTable> edges_;
  std::vector<std::optional<std::uint32_t>> free_;  // None: it is dead.
  std::size_t relays_ = 0;                          // Between the first edge and a shield.
  bool redirecting_ = false;
  bool first_edge_asks_ = false;
  std::size_t bytes_to_first_edge_ = 0;
  Instant now_{100s};
};

TEST_F(Tables, AnEdgeThatHasOnlyASampleOfASiteKnowsWhichOfItsEdgesAreSilent) {
  build(40, 10);
  const auto silent_in_last_site = [&] { return edges_[0].live().at(33).silent; };
  run(3s);
  ASSERT_EQ(edges_[0].live().at(33).site, "site-39");
  EXPECT_FALSE(silent_in_last_site());
  free_[395].reset();
  run(2100ms);
  EXPECT_EQ(silent_in_last_site(), std::vector{edge_id("edge-395")});
  free_[395] = 10;
  run(1200ms);
  EXPECT_FALSE(silent_in_last_site());
}

// Steering is answered at another site, and dash.js stops for good if it is told late.
TEST_F(Tables, RelaysHardlyDelayTheNewsOfAnotherSitesLoss) {
  build(2, 10);
  relays_ = 2;
  const auto time_until = [&](const auto& is_known) {
    const Instant began = now_;
    while (!is_known(edges_[0].live()) && now_ < began + 10s) run(50ms);
    return (now_ - began) / 1ms;
  };
  for (Duration phase = 0s; phase < 1s; phase += 50ms) {
    free_.assign(edges_.size(), 10);
    run(5s + phase);
    free_[19].reset();
    EXPECT_LE(time_until([](const Places& live) { return live.at(1).silent.has_value(); }), 2300);
    run(3s + phase);
    std::fill(free_.begin() + 10, free_.end(), std::nullopt);
    EXPECT_LE(time_until([](const Places& live) { return live.size() == 1; }), 2300);
  }
}

// A fleet in sites of three edges. Those of the first and the last site run, and ask at their own moments of
// each refresh: one asks a shield in its turns, and each other the one before it.
class Cells : public testing::TestWithParam<std::size_t> {
 protected:
  static constexpr int kSteps = 5;  // Of a refresh.

  Cells() {
    Fleet fleet;
    for (std::size_t i = 0; i < GetParam(); ++i) {
      const std::string site = i < 3 ? "a" : i < 6 ? "b" : fmt::format("idle-{}", i / 3);
      fleet.edges.push_back({.name = fmt::format("edge-{}", i), .site = site});
    }
    for (PlacesTable* table : {&origin_, &shields_[0], &shields_[1]}) table->reconfigure(fleet);
    for (std::size_t i = 0; i < edges_.size(); ++i) edges_[i].reconfigure(fleet, fleet.edges[i].site);
  }

  void step() {
    now_ += 10ms;
    const auto is_due = [&](std::size_t node) {
      return now_.time_since_epoch() / 10ms % kSteps == phases_[node];
    };
    for (std::size_t i = 0; i < shields_.size(); ++i) {
      if (is_due(edges_.size() + i)) shields_[i].hear(origin_.answer(shields_[i].ask(now_), now_), now_);
    }
    for (std::size_t i = 0; i < running_; ++i) {
      if (!is_due(i)) continue;
      PlacesTable& edge = edges_[i];
      edge.report({edge_id(fmt::format("edge-{}", i)), 10}, now_);
      PlacesQuery query = edge.ask(now_);
      const bool is_first = i % 3 == 0;
      if (is_first) query.wants_table = query.wants_table && edge.take_turn_at_shield(now_);
      const Bytes table = (is_first ? shields_[i / 3] : edges_[i - 1]).answer(query, now_);
      if (i > 0 || now_ >= lost_until_) edge.hear(table, now_);
    }
  }

  void settle() {
    running_ = edges_.size();
    for (int& phase : phases_) phase = static_cast<int>(random_() % kSteps);
    for (std::size_t left = 600 + random_() % 200; left > 0; --left) step();
  }

  // The longest that the last edge of "a" takes to know that only so many edges run, over 100 trials.
  template <typename Predicate>
  std::int64_t longest_ms_until(std::size_t running, const Predicate& is_known) {
    Duration longest{};
    for (int trial = 0; trial < 100; ++trial) {
      settle();
      EXPECT_FALSE(is_known(edges_[2].live())) << trial;
      running_ = running;
      const Instant began = now_;
      while (!is_known(edges_[2].live()) && now_ < began + 30s) step();
      longest = std::max(longest, now_ - began);
    }
    return longest / 1ms;
  }

  PlacesTable origin_;
  std::array<PlacesTable, 2> shields_;
  std::array<PlacesTable, 6> edges_;
  std::array<int, 8> phases_{};
  std::size_t running_ = 0;
  Instant lost_until_{};  // The first edge's tables are.
  std::mt19937 random_{1};
  Instant now_{100s};
};

TEST_P(Cells, HearSoonOfAnotherSitesSilentEdge) {
  EXPECT_LE(longest_ms_until(5, [](const Places& live) { return live.size() < 2 || live[1].silent; }), 2400);
}

TEST_P(Cells, HearSoonOfAnotherSitesLoss) {
  EXPECT_LE(longest_ms_until(3, [](const Places& live) { return live.size() == 1; }), 2400);
}

TEST_P(Cells, TakeNoSiteForDeadWhenTheirShieldPauses) {
  for (int trial = 0; trial < 100; ++trial) {
    settle();
    lost_until_ = now_ + 900ms;
    while (now_ < lost_until_ + 2s) {
      step();
      const Places live = edges_[1].live();
      ASSERT_TRUE(live.size() == 2 && live[1].edges.size() == 3) << trial;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Edges, Cells, testing::Values(6, 2000), testing::PrintToStringParamName());

// 30,000 edges are listed, and one of each of three sites runs.
class LargeFleet : public testing::Test {
 protected:
  LargeFleet() {
    for (std::size_t i = 0; i < 30'000; ++i)
      fleet_.edges.push_back({.name = fmt::format("edge-{}", i), .site = fmt::format("site-{}", i % 1000)});
    for (PlacesTable* table : {&origins_[0], &origins_[1], &shields_[0], &shields_[1], &router_})
      table->reconfigure(fleet_);
    for (std::size_t i = 0; i < edges_.size(); ++i) edges_[i].reconfigure(fleet_, fleet_.edges[i].site);
    run(20s);
  }

  // The first site has the second shield to itself.
  void run(Duration span) {
    for (const Instant end = now_ + span; now_ < end; now_ += 50ms) {
      router_.hear(shields_[0].answer(router_.ask(now_), now_), now_);
      for (PlacesTable& shield : shields_) {
        const PlacesQuery query = shield.ask(now_);
        shield.hear(origins_[0].answer(query, now_), now_);
        if (&shield == shields_.data() || !one_link_is_cut_)
          shield.hear(origins_[1].answer(query, now_), now_);
      }
      for (std::size_t i = first_site_is_dead_ ? 1 : 0; i < edges_.size(); ++i) {
        edges_[i].report({edge_id(fleet_.edges[i].name), 10}, now_);
        PlacesQuery query = edges_[i].ask(now_);
        query.callers = {fleet_.edges[i].site};
        edges_[i].hear(shields_[i == 0 ? 1 : 0].answer(query, now_), now_);
      }
    }
  }

  Fleet fleet_;
  std::array<PlacesTable, 2> origins_;
  std::array<PlacesTable, 2> shields_;
  std::array<PlacesTable, 3> edges_;
  PlacesTable router_;
  bool first_site_is_dead_ = false;
  bool one_link_is_cut_ = false;
  Instant now_{100s};
};

TEST_F(LargeFleet, ADeadSiteIsDroppedEverywhereWithinTwoSecondsAndComesBack) {
  ASSERT_EQ(router_.live().size(), 3);
  ASSERT_EQ(edges_[1].live().size(), 3);
  EXPECT_FALSE(origins_[0].is_down("site-0", now_));
  first_site_is_dead_ = true;
  run(1600ms);  // The rest is for the way, which takes no time here.
  EXPECT_EQ(router_.live().size(), 2);
  EXPECT_EQ(edges_[1].live().size(), 2);
  EXPECT_TRUE(origins_[0].is_down("site-0", now_));
  for (int second = 0; second < 40; ++second) {
    run(1s);
    ASSERT_EQ(router_.live().size() + edges_[1].live().size(), 4) << second;
  }
  first_site_is_dead_ = false;
  run(8s);
  EXPECT_EQ(router_.live().size(), 3);
}

TEST_F(LargeFleet, OneOriginThatDoesNotHearASiteCannotHaveItDropped) {
  one_link_is_cut_ = true;
  for (int i = 0; i < 100; ++i) {
    run(50ms);
    ASSERT_EQ(router_.live().size(), 3);
  }
}

TEST_F(Tables, AnEdgeBehindRelaysTakesOnlyADeadSiteForDead) {
  build(2, 3);
  std::mt19937 random(1);
  const auto step = [&](bool other_site_lives) {
    now_ += 10ms;
    poll(shields_[0], origin_);
    for (std::size_t i = 0; i < (other_site_lives ? 4 : 3); ++i) {
      edges_[i].report({edge_id(fleet_.edges[i].name), 10}, now_);
      if (random() % 2 == 0) poll(edges_[i], i % 3 == 0 ? shields_[0] : edges_[i - 1]);
    }
  };
  for (int i = 0; i < 400; ++i) step(true);
  for (int i = 0; i < 100'000; ++i) {
    step(true);
    ASSERT_EQ(edges_[2].live().size(), 2) << i;
  }
  for (int i = 0; i < 450; ++i) step(false);
  EXPECT_EQ(edges_[2].live().size(), 1);
}

TEST_F(Tables, ADeadEdgeDropsOutWithinASecond) {
  build(1, 3);
  run(1s);
  free_[1].reset();
  run(1s);
  EXPECT_KNOWN_ISSUE("dead-edge-counts-too-long", std::pair(free_in(router_), router_.lifetime() / 1ms),
                     /*wanted=*/testing::Pair(20, testing::Le(1000)),
                     /*today=*/testing::Pair(testing::Le(30), testing::Le(1050)));
}

TEST_F(Tables, ADeadEdgeDropsOutAsSoonAtASiteThatRedirectsNobody) {
  build(2, 3);
  int late = 0;
  for (Duration phase = 0ms; phase < 1s; phase += 100ms) {
    free_[3] = 10;
    run(3s + phase);
    free_[3].reset();
    run(1300ms);
    late += free_in(edges_[0]) == 50 ? 0 : 1;
    run(1s);
    EXPECT_EQ(free_in(edges_[0]), 50);
  }
  EXPECT_KNOWN_ISSUE("dead-edge-counts-too-long", late, /*wanted=*/0, /*today=*/testing::Le(8));
}

TEST_F(Tables, NewsReachesEverybodyWithinHalfASecondAndADeadEdgeDropsOut) {
  build(2, 3);
  redirecting_ = true;
  run(500ms);
  EXPECT_EQ(free_in(router_), 60);
  free_[1] = 3;
  run(500ms);
  EXPECT_EQ(free_in(router_), 53);
  EXPECT_EQ(free_in(edges_[4]), 53);
  free_[1].reset();
  run(1300ms);
  EXPECT_EQ(free_in(router_), 50);
  EXPECT_EQ(edges_[0].live().front().edges.size(), 2);
}

TEST_F(Tables, FiguresThatWereLongOnTheirWayUpDoNotBringADeadEdgeBack) {
  build(1, 3);
  run(1s);
  now_ += 100ms;
  edges_[0].report({edge_id("edge-0"), 10}, now_);
  const PlacesQuery late = edges_[0].ask(now_);
  free_[0].reset();
  run(6s);
  shields_[0].answer(late, now_);
  for (int step = 0; step < 30; ++step) {
    run(50ms);
    ASSERT_EQ(free_in(router_), 20) << step;
  }
}

// TCP repeats a poll that a cut has held up, long after the polls that followed it.
TEST_F(Tables, NorDoThoseThatLaterOnesOvertookLongAgo) {
  build(1, 3);
  for (const Duration held : {13s, 26s, 52s, 105s}) {
    free_[0] = 10;
    run(1s);
    now_ += 100ms;
    edges_[0].report({edge_id("edge-0"), 10}, now_);
    const PlacesQuery late = edges_[0].ask(now_);
    run(held - 2s);
    free_[0].reset();
    run(2s);
    shields_[0].answer(late, now_);
    for (int step = 0; step < 30; ++step) {
      run(50ms);
      ASSERT_EQ(free_in(router_), 20) << held / 1s << " s, step " << step;
    }
  }
}

TEST_F(Tables, NorDoThoseOfAnEarlierProcess) {
  build(1, 3);
  run(1s);
  now_ += 100ms;
  edges_[0].report({edge_id("edge-0"), 10}, now_);
  const PlacesQuery late = edges_[0].ask(now_);
  for (int restart = 0; restart < 2; ++restart) {
    run(15s);
    (edges_[0] = {}).reconfigure(fleet_, "site-0");
  }
  run(1s);
  free_[0].reset();
  run(3s);
  shields_[0].answer(late, now_);
  for (int step = 0; step < 30; ++step) {
    run(50ms);
    ASSERT_EQ(free_in(router_), 20) << step;
  }
}

TEST_F(Tables, NorDoesATableThatWasLongOnItsWayDown) {
  build(1, 3);
  run(1s);
  run(200ms, true);
  const Bytes late = shields_[0].answer(router_.ask(now_), now_);
  free_[0].reset();
  run(6s);
  router_.hear(late, now_);
  EXPECT_EQ(free_in(router_), 20);
}

TEST_F(Tables, AProcessThatWasNeverHeardBeforeDoesNotShutOutTheOneThatLives) {
  build(1, 3);
  edges_[0].report({edge_id("edge-0"), 3}, now_);
  const PlacesQuery late = edges_[0].ask(now_);
  (edges_[0] = {}).reconfigure(fleet_, "site-0");
  now_ += 1s;
  run(1s);
  shields_[0].answer(late, now_);
  run(500ms);
  for (int step = 0; step < 50; ++step) {
    run(50ms);
    ASSERT_EQ(free_in(router_), 30) << step;
  }
}

TEST_F(Tables, AnEdgeCountsAtOnceAfterARestartOrAPause) {
  build(1, 3);
  for (const Duration ran : {3s, 60s}) {
    for (const bool restarts : {true, false}) {
      run(ran);
      free_[0].reset();
      run(5s);
      if (restarts) (edges_[0] = {}).reconfigure(fleet_, "site-0");
      free_[0] = 10;
      run(500ms);
      EXPECT_EQ(free_in(router_), 30);
    }
  }
}

TEST_F(Tables, AnEdgeWhoseClockStoodStillSoonCountsAgain) {
  build(1, 3);
  run(1s);
  free_[0].reset();
  run(60s);
  for (int step = 0; step < 100; ++step) {
    edges_[0].report({edge_id("edge-0"), 10}, now_ - 60s);
    shields_[0].answer(edges_[0].ask(now_ - 60s), now_);
    run(50ms);
  }
  EXPECT_EQ(free_in(router_), 30);
}

TEST_F(Tables, OneFalseClockDoesNotShutAnEdgeOutForGood) {
  build(1, 3);
  run(1s);
  PlacesQuery query{router_.live()};
  for (EdgePlaces& figures : query.heard[0].edges) figures.uptime_ms += 3'600'000;
  shields_[0].answer(query, now_);
  run(10s);
  EXPECT_EQ(free_in(router_), 30);
}

TEST_F(Tables, ANodeThatIsCutOffKeepsWhatItKnew) {
  build(2, 3);
  run(1s);
  run(30s, true);
  EXPECT_EQ(free_in(router_), 60);
}

TEST_F(Tables, AnEdgeThatAsksLearnsTheViewersOfItsSite) {
  build(2, 3);
  const auto others = [&] { return edges_[0].viewers_beside(edge_id("edge-0"), now_); };
  run(1s);
  EXPECT_EQ(others(), std::nullopt);
  first_edge_asks_ = true;
  run(1s);
  EXPECT_EQ(others(), 10);
  now_ += 5s;
  EXPECT_EQ(others(), std::nullopt);
}

TEST_F(Tables, AnEdgeHearsOfItsOwnSiteInFullAndOfTheOthersInSums) {
  build(20, 30);
  redirecting_ = true;
  run(600ms);
  EXPECT_EQ(free_in(edges_[0]), 6000);
  EXPECT_EQ(edges_[0].live().front().edges.size(), 30);
  EXPECT_LT(shields_[0].answer({.wants_table = true, .site = "site-0"}, now_).size(), 4700);
}

TEST_F(Tables, ASiteThatRedirectsNobodySeldomHearsOfTheOthersYetAlwaysKnowsThem) {
  build(20, 30);
  run(2s);
  bytes_to_first_edge_ = 0;
  for (int step = 0; step < 60; ++step) {
    run(50ms);
    ASSERT_EQ(free_in(edges_[0]), 6000) << step;
  }
  const std::size_t calm = std::exchange(bytes_to_first_edge_, 0);
  redirecting_ = true;
  run(3s);
  EXPECT_LT(3 * calm, bytes_to_first_edge_);
}

TEST_F(Tables, AReporterCannotMakeTheTableGrow) {
  build(1, 3);
  PlacesQuery query{{{"site-0"}, {"unknown", {{1, 5}}}}, true, "unknown"};
  for (EdgeId id = 0; id < 1000; ++id) query.heard[0].edges.push_back({id, 1});
  query.heard[0].edges.push_back({edge_id("edge-1"), 7});
  EXPECT_EQ(origin_.answer(query, now_).size(), 0);
  poll(router_, origin_);
  EXPECT_EQ(free_in(router_), 7);
}

TEST_F(Tables, NoEdgeCountsForMoreThanAnEmptyOne) {
  build(2, 1);
  free_ = {4'000'000'000, kMostFree};
  run(500ms);
  EXPECT_EQ(free_in(router_), 2 * kMostFree);
  EXPECT_EQ(free_in(edges_[1]), 2 * kMostFree);
}

TEST_F(Tables, NoEdgeCountsForMoreThanItsListedCapacity) {
  build(2, 1);
  fleet_.edges[0].max_viewers = 800;
  for (PlacesTable& shield : shields_) shield.reconfigure(fleet_);
  edges_[0].report({edge_id("edge-0"), kMostFree, kMostFree}, now_);
  poll(edges_[0], shields_[0]);
  poll(router_, shields_[0]);
  EXPECT_EQ(free_in(router_), 800);
  EXPECT_EQ(router_.live().front().edges.front().spare, 800);
}

TEST_F(Tables, ARemovedEdgeIsForgottenAtOnce) {
  build(1, 3);
  run(500ms);
  fleet_.edges.pop_back();
  router_.reconfigure(fleet_);
  EXPECT_EQ(free_in(router_), 20);
  run(500ms);
  EXPECT_EQ(free_in(router_), 20);
}

}  // namespace
}  // namespace tidewave::overload
