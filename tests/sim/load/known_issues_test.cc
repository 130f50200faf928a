// The cases that the controller still fails, with the promises' own demand: they hold in every seed.
#include <algorithm>

#include "sim/load/cases.h"
#include "support/known_issue.h"

namespace tidewave::sim::load {
namespace {

const Case& named(std::string_view name) {
  const auto chosen = std::ranges::find(cases(), name, &Case::name);
  if (chosen == cases().end()) throw std::invalid_argument("there is no such case");
  return *chosen;
}

void expect_no_stall(std::string_view name) {
  for (std::uint64_t seed = 1; seed <= 1000; ++seed)
    ASSERT_EQ(run(named(name), seed, false).tally.stalls, 0) << name << ", seed " << seed;
}

void expect_no_miss(std::string_view name) {
  for (std::uint64_t seed = 1; seed <= 1000; ++seed)
    ASSERT_EQ(run(named(name), seed, false).failure, "") << name << ", seed " << seed;
}

TEST(NobodyStalls, WhileNewcomersFillALinkOfUnknownWidth) {
  KNOWN_ISSUE("unknown-link", { expect_no_stall("stay-full-site"); });
}

TEST(NobodyStalls, WhenSmallEdgesLoseHalfOfTheirLinks) {
  KNOWN_ISSUE("sudden-loss", { expect_no_stall("halve-small-site"); });
}

TEST(NobodyStalls, WhenALinkLosesThreeQuarters) {
  KNOWN_ISSUE("sudden-loss", { expect_no_stall("lose-three-quarters"); });
}

TEST(NobodyStalls, WhenAnEdgeOfAFullSiteHangs) {
  KNOWN_ISSUE("hung-edge-in-full-site", { expect_no_stall("lose-edge-processor"); });
}

TEST(NobodyStalls, WhenABackupSiteGetsMoreViewersThanItCarries) {
  KNOWN_ISSUE("cannot-be-lowered", { expect_no_stall("too-many-guests"); });
}

TEST(NobodyStalls, WhenTheirPlayersCannotBeLowered) {
  KNOWN_ISSUE("cannot-be-lowered", { expect_no_stall("halve-unlowerable"); });
}

TEST(NobodyStalls, WhenRequestsAreTheLimit) {
  KNOWN_ISSUE("lowering-saves-only-bytes", { expect_no_stall("halve-requests"); });
}

TEST(NobodyStalls, WhoConnectsAgainAmongACrowd) {
  KNOWN_ISSUE("reconnecting-in-a-crowd", { expect_no_stall("reconnect-in-crowd"); });
}

TEST(AnEdge, NoticesWithinASecondThatItsLinkCarriesSevenTenthsOfTheDemand) {
  KNOWN_ISSUE("sudden-loss", { expect_no_miss("mild-loss-is-noticed"); });
}

TEST(NobodyIsLowered, WhenAllPathsGrowLonger) {
  KNOWN_ISSUE("delay-looks-like-a-full-link", { expect_no_miss("longer-path"); });
}

}  // namespace
}  // namespace tidewave::sim::load
