#include "overload/lowering/governor.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tidewave::overload {
namespace {

using testing::ElementsAre;

// A site whose link carries `capacity` kbit/s for each viewer. Its audience's mean is 3,790.
class Site {
 public:
  // The ceilings set in this time, in kbit/s.
  std::vector<std::uint64_t> run(Duration span, std::uint64_t capacity) {
    std::vector<std::uint64_t> ceilings;
    for (const Instant end = now_ + span; now_ < end; now_ += 250ms) {
      const bool strained = load() > 100 * capacity;
      if (edges_report && (strained || in_force["north"] != 0))
        governor.hear({"edge", "north", strained, ladder_}, now_);
      for (const auto& [site, ceiling] : governor.changes(in_force, now_))
        ceilings.push_back(in_force[site] = ceiling);
    }
    return ceilings;
  }

  Governor governor;
  Ceilings in_force;
  bool edges_report = true;

 private:
  std::uint64_t load() {
    const std::uint64_t ceiling = in_force["north"];
    std::uint64_t sum = 0;
    for (const Rung& rung : ladder_)
      sum += rung.viewers * (ceiling == 0 ? rung.bandwidth : std::min(ceiling, rung.bandwidth));
    return sum;
  }

  std::vector<Rung> ladder_{{400, 5}, {800, 10}, {1600, 15}, {3000, 25}, {5000, 30}, {8000, 15}};
  Instant now_{1h};
};

TEST(Governor, AddsUpTheLateViewersOfEdgesThatHaveFew) {
  const auto is_lowered_by = [](const std::vector<FewLate>& edges, std::uint64_t site_viewers) {
    Governor governor;
    const Instant now{1h};
    Report report{
        .site = "north", .ladder = {{400, 1}, {800, 1}}, .site_edges = 3, .site_viewers = site_viewers};
    for (const FewLate& late : edges) {
      report.edge += 'e';
      report.few_late = late;
      governor.hear(report, now);
    }
    return !governor.changes({}, now).empty();
  };
  EXPECT_TRUE(is_lowered_by({{2, true}, {2, false}}, 7));
  EXPECT_FALSE(is_lowered_by({{2, true}, {2, true}}, 8));
  EXPECT_FALSE(is_lowered_by({{2, false}, {2, false}}, 4));
  EXPECT_FALSE(is_lowered_by({{3, true}}, 3));
}

TEST(Governor, CutsFarAtOnceAndRaisesARungAtATime) {
  Site site;
  EXPECT_THAT(site.run(60s, 4400), ElementsAre());
  EXPECT_THAT(site.run(15s, 2200), ElementsAre(400));
  EXPECT_THAT(site.run(60s, 4400), ElementsAre(800, 1600, 3000, 5000, 0));
}

TEST(Governor, CutsAsFarJustAfterARaise) {
  Site site;
  site.run(5s, 2200);
  EXPECT_THAT(site.run(50s, 4400), ElementsAre(800, 1600, 3000, 5000, 0));
  EXPECT_THAT(site.run(1s, 2200), ElementsAre(400));
}

TEST(Governor, TriesLessAndLessOftenToRaiseALinkThatStaysNarrow) {
  Site site;
  EXPECT_THAT(site.run(10min, 2200), ElementsAre(400, 800, 1600, 3000, 400, 800, 1600, 3000, 400, 800, 1600,
                                                 3000, 400, 800, 1600, 3000, 400, 800, 1600));
}

TEST(Governor, ANewProposerCarriesOnFromTheTimeline) {
  Site site;
  site.run(15s, 2200);
  site.governor = {};
  EXPECT_THAT(site.run(15s, 4400), ElementsAre());
  EXPECT_THAT(site.run(45s, 4400), ElementsAre(800, 1600, 3000, 5000, 0));
}

TEST(Governor, OneEdgeWhoseViewersHaveNowhereToGoLowersALargeSite) {
  Governor governor;
  const Instant now(1h);
  governor.hear({"edge", "north", true, {{400, 1}, {8000, 1}}, 100}, now);
  EXPECT_EQ(governor.changes({}, now).size(), 1);
}

TEST(Governor, RaisesNoFurtherWhileAnEdgeIsShort) {
  Governor governor;
  for (Duration at{}; at < 80s; at += 250ms) {
    const Instant now(1h + at);
    governor.hear({"edge", "north", false, {{400, 1}, {800, 1}, {1600, 1}}, 9, false, at < 60s}, now);
    ASSERT_THAT(governor.changes({{"north", 400}}, now), testing::IsEmpty()) << at / 1ms;
  }
  for (Duration at = 80s; at < 82s; at += 250ms) {
    governor.hear({"edge", "north", false, {{400, 1}, {800, 1}, {1600, 1}}, 9}, Instant(1h + at));
    governor.follow({{"north", 400}}, Instant(1h + at));
  }
  EXPECT_EQ(governor.changes({{"north", 400}}, Instant(1h + 82s)), (Ceilings{{"north", 800}}));
}

// The edge says `cut` for 3 s, while it is strained, and from then on that `fits` does.
std::vector<std::uint64_t> ceilings_when_told(std::uint64_t cut, std::uint64_t fits, Duration span) {
  Governor governor;
  Ceilings in_force;
  std::vector<std::uint64_t> ceilings;
  for (Duration at{}; at < span; at += 250ms) {
    Report report{"edge", "north", at < 3s, {{400, 1}, {800, 1}, {1600, 1}, {3000, 1}}};
    report.ceiling = at < 3s ? cut : fits;
    governor.hear(report, Instant(1h + at));
    for (const auto& [site, ceiling] : governor.changes(in_force, Instant(1h + at)))
      ceilings.push_back(in_force[site] = ceiling);
  }
  return ceilings;
}

TEST(Governor, GoesStraightToTheRungThatTheEdgesSayFitsAndNoFurther) {
  EXPECT_THAT(ceilings_when_told(1600, 1600, 5min), ElementsAre(1600));
  EXPECT_THAT(ceilings_when_told(400, 1600, 5s), ElementsAre(400, 1600));
  EXPECT_THAT(ceilings_when_told(400, 3000, 5s), ElementsAre(400, 0));
}

TEST(Governor, CutsToTheLowestRungIfWhatShouldFitDoesNotHelp) {
  Governor governor;
  Report report{"edge", "north", true, {{400, 1}, {800, 1}, {1600, 1}, {3000, 1}}};
  report.ceiling = 1600;
  for (Duration at{}; at <= kSettling; at += 250ms) {
    governor.hear(report, Instant(1h + at));
    EXPECT_EQ(governor.changes({{"north", 1600}}, Instant(1h + at)),
              (at < kSettling ? Ceilings{} : Ceilings{{"north", 400}}));
  }
}

TEST(CeilingFor, IsTheHighestRungThatSavesEnough) {
  const std::vector<Rung> ladder{{400, 5}, {800, 10}, {1600, 15}, {3000, 25}, {5000, 30}, {8000, 15}};
  EXPECT_EQ(ceiling_for(ladder, 0, 1), 8000);
  EXPECT_EQ(ceiling_for(ladder, 0, 0.65), 3000);
  EXPECT_EQ(ceiling_for(ladder, 0, 0.64), 1600);
  EXPECT_EQ(ceiling_for(ladder, 0, -1), 400);
  EXPECT_EQ(ceiling_for(ladder, 379'000, 0.65), 800);
}

// The ceilings that are set in a minute in which three origins take turns to lead, each for 5 s.
std::vector<std::uint64_t> with_changing_leaders(const std::function<bool(std::size_t, Duration)>& hears) {
  std::array<Governor, 3> origins;
  Ceilings in_force{{"north", 400}};
  std::vector<std::uint64_t> ceilings;
  for (Duration at{}; at < 60s; at += 250ms) {
    const Instant now(1h + at);
    for (std::size_t index = 0; index < origins.size(); ++index) {
      if (hears(index, at))
        origins[index].hear({"edge", "north", false, {{400, 1}, {800, 1}, {1600, 1}}}, now);
      if (index != at / 5s % origins.size()) {
        origins[index].follow(in_force, now);
        continue;
      }
      for (const auto& [site, ceiling] : origins[index].changes(in_force, now))
        ceilings.push_back(in_force[site] = ceiling);
    }
  }
  return ceilings;
}

TEST(Governor, ChangesOfLeaderDoNotPutARaiseOff) {
  EXPECT_THAT(with_changing_leaders([](std::size_t, Duration) { return true; }), ElementsAre(800, 0));
}

TEST(Governor, AnOriginThatHearsNothingTakesThatNeitherForCalmNorForADeadSite) {
  EXPECT_THAT(with_changing_leaders([](std::size_t, Duration at) { return at > 50s; }), ElementsAre());
}

TEST(Governor, LiftsTheCeilingOfASiteThatHasGoneSilent) {
  Site site;
  site.run(5s, 2200);
  site.edges_report = false;
  EXPECT_THAT(site.run(60s, 2200), ElementsAre(0));
}

}  // namespace
}  // namespace tidewave::overload
