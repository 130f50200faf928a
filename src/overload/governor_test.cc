#include "overload/governor.h"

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

TEST(Governor, CutsFarAtOnceAndRaisesARungAtATime) {
  Site site;
  EXPECT_THAT(site.run(60s, 4400), ElementsAre());
  EXPECT_THAT(site.run(15s, 2200), ElementsAre(800));
  EXPECT_THAT(site.run(60s, 4400), ElementsAre(1600, 3000, 5000, 0));
}

TEST(Governor, CutsAgainOnlyOnceTheLastCutHasHadItsEffect) {
  Site site;
  EXPECT_THAT(site.run(7s, 500), ElementsAre(800));
  EXPECT_THAT(site.run(7s, 500), ElementsAre(400));
}

TEST(Governor, TriesLessAndLessOftenToRaiseALinkThatStaysNarrow) {
  Site site;
  const std::vector<std::uint64_t> ceilings = site.run(10min, 2200);
  EXPECT_EQ(std::ranges::count(ceilings, 3000), 4);
  EXPECT_EQ(std::ranges::count(ceilings, 1600), 5);
  EXPECT_EQ(ceilings.size(), 10);
}

TEST(Governor, ANewProposerCarriesOnFromTheTimeline) {
  Site site;
  site.run(15s, 2200);
  site.governor = {};
  EXPECT_THAT(site.run(15s, 4400), ElementsAre());
  EXPECT_THAT(site.run(40s, 4400), ElementsAre(1600, 3000, 5000, 0));
}

TEST(Governor, AFewStrainedEdgesDoNotLowerALargeSite) {
  Governor governor;
  const Instant now(1h);
  for (int edge = 1; edge <= 33; ++edge) {
    governor.hear({std::to_string(edge), "north", true, {{400, 1}, {8000, 1}}, 100}, now);
    EXPECT_EQ(governor.changes({}, now).size(), edge == 33 ? 1 : 0);
  }
}

TEST(Governor, LiftsTheCeilingOfASiteThatHasGoneSilent) {
  Site site;
  site.run(5s, 2200);
  site.edges_report = false;
  EXPECT_THAT(site.run(60s, 2200), ElementsAre(0));
}

}  // namespace
}  // namespace tidewave::overload
