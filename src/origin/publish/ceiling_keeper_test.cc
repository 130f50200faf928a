// Ceilings while one origin hears no shield, though it reaches its peers.
#include <gtest/gtest.h>

#include "support/origin_trio.h"

namespace tidewave::origin {
namespace {

// The parameter says which origin is deaf, counted from the leader.
class OneDeafOrigin : public testing::TestWithParam<std::size_t>, public Trio {
 protected:
  static constexpr std::uint64_t kLowest = 400'000;

  void SetUp() override {
    fleet.shields = {{"shield-0", {"shield-0", 1}}, {"shield-1", {"shield-1", 1}}};
    ASSERT_TRUE(form());
    world.run_for(2s);
    leader_ = leader();
  }
  void TearDown() override { EXPECT_EQ(leader(), leader_); }

  void cut() { deaf_ = (leader_ + GetParam()) % kOrigins; }

  std::uint64_t ceiling() {
    const auto& ceilings = origin(leader_).state().ceilings();
    return ceilings.contains("pier") ? ceilings.at("pier").automatic : 0;
  }

  // Polls as a shield does, and says whether the ceiling stayed as it was.
  bool report_for(Duration span, std::optional<bool> strained) {
    const std::uint64_t before = ceiling();
    cache::Query query{.from = "shield-0"};
    if (strained) query.reports = {{"edge-0", "pier", *strained, {{kLowest, 10}, {5'000'000, 1000}}}};
    for (const Duration end = world.elapsed() + span; world.elapsed() < end; world.run_for(50ms)) {
      for (std::size_t at = 0; at < kOrigins; ++at) {
        if (at != deaf_) refresh(at, query);
        if (other_shield_calls_) refresh(at, {.from = "shield-1"});
      }
      if (ceiling() != before) return false;
    }
    return true;
  }

  bool other_shield_calls_ = false;  // At every origin, with no reports.
  std::size_t leader_ = 0;
  std::size_t deaf_ = kOrigins;
};
INSTANTIATE_TEST_SUITE_P(LeaderOrFollower, OneDeafOrigin, testing::Values(0, 1));

TEST_P(OneDeafOrigin, AStrainedSiteIsLoweredAndRaisedOnceItIsCalm) {
  cut();
  EXPECT_TRUE(report_for(5s, false));
  report_for(400ms, true);
  ASSERT_EQ(ceiling(), kLowest);
  EXPECT_TRUE(report_for(19s, false));
  report_for(8s, false);
  EXPECT_EQ(ceiling(), 0);
}

class Guests : public testing::Test, public Trio {};

TEST_F(Guests, AHostLowersTheirHomeOnlyWhileThatIsDown) {
  fleet.shields = {{"shield-0", {"shield-0", 1}}};
  fleet.edges.push_back({"far-0", {"far-0", 1}, "far"});
  ASSERT_TRUE(form());
  const auto report_for = [&](Duration span, bool home_reports) {
    cache::Query query{.from = "shield-0"};
    query.reports = {{"edge-0", "pier", true, {{400'000, 10}, {5'000'000, 1000}}}};
    query.reports[0].guests_from = {"far", "unlisted"};
    if (home_reports) query.places.heard = {{"far", {{overload::edge_id("far-0")}}}};
    for (const Duration end = world.elapsed() + span; world.elapsed() < end; world.run_for(50ms)) {
      for (std::size_t at = 0; at < kOrigins; ++at) refresh(at, query);
    }
    std::string lowered;
    for (const auto& [site, ceiling] : origin(leader()).state().ceilings()) lowered += site + ' ';
    return lowered;
  };
  EXPECT_EQ(report_for(500ms, false), "pier ");  // The origins have only just begun to listen.
  EXPECT_EQ(report_for(5s, true), "pier ");
  EXPECT_EQ(report_for(1500ms, false), "far pier ");
}

TEST_P(OneDeafOrigin, ACeilingStaysWhileTheStrainLasts) {
  report_for(400ms, true);
  ASSERT_EQ(ceiling(), kLowest);
  cut();
  EXPECT_TRUE(report_for(1min, true));
}

TEST_P(OneDeafOrigin, ACeilingStaysThoughItHearsAShieldThatHearsNoEdge) {
  report_for(400ms, true);
  ASSERT_EQ(ceiling(), kLowest);
  cut();
  other_shield_calls_ = true;
  EXPECT_TRUE(report_for(1min, true));
}

TEST_P(OneDeafOrigin, TheCeilingOfASiteThatHasGoneSilentIsLifted) {
  report_for(400ms, true);
  ASSERT_EQ(ceiling(), kLowest);
  cut();
  other_shield_calls_ = true;
  EXPECT_TRUE(report_for(20s, std::nullopt));
  report_for(10s, std::nullopt);
  EXPECT_EQ(ceiling(), 0);
}

TEST(DistantOrigins, LowerASiteWhileAnothersCeilingIsBeingCommitted) {
  Trio trio;
  trio.fleet.edges.push_back({"edge-1", {}, "quay"});
  ASSERT_TRUE(trio.form());
  trio.world.run_for(2s);
  const std::size_t leader = trio.leader();
  for (const std::size_t other : {1, 2})
    trio.world.link(trio.host(leader), trio.host((leader + other) % kOrigins)).delay = 30ms;
  const std::vector<overload::Rung> ladder{{400'000, 10}, {5'000'000, 1000}};
  trio.refresh(leader, {.reports = {{"edge-0", "pier", true, ladder}}});
  trio.refresh(leader, {.reports = {{"edge-1", "quay", true, ladder}}});
  ASSERT_TRUE(trio.origin(leader).state().ceilings().empty());
  trio.world.run_for(100ms);
  EXPECT_EQ(trio.origin(leader).state().ceilings().size(), 2);
}

}  // namespace
}  // namespace tidewave::origin
