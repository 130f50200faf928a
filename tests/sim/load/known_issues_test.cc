// The cases that the controller still fails, with the promises' own demand: they hold in every seed.
#include <algorithm>
#include <set>

#include "sim/load/cases.h"
#include "support/known_issue.h"

namespace tidewave::sim::load {
namespace {

const Case& named(std::string_view name) {
  const auto chosen = std::ranges::find(cases(), name, &Case::name);
  if (chosen == cases().end()) throw std::invalid_argument("there is no such case");
  return *chosen;
}

void expect_always(std::string_view name, bool (*holds)(const Outcome&)) {
  for (std::uint64_t seed = 1; seed <= 1000; ++seed)
    ASSERT_TRUE(holds(run(named(name), seed, false))) << name << ", seed " << seed;
}

// The cases whose allowances one issue explains. It is not fixed until none of them needs one.
using Names = std::vector<std::string_view>;
const Names kSuddenLoss{"halve-small-site", "halve-site-link", "halve-twice-link", "halve-one-of-many",
                        "audio-halve-link"};
const Names kUnknownLink{"stay-full-site",   "stay-full-edge",  "crowd-link",  "cold-crowd-link",
                         "audio-crowd-link", "audio-ramp-link", "link-widens", "pause"};
const Names kHungEdge{"lose-edge-processor", "lose-edge-link"};
const Names kGuests{"guests"};
const Names kDelays{"longer-path", "hiccup", "hiccup-small", "congested-provider"};

void expect_no_allowance_needed(const Names& names) {
  for (const std::string_view name : names) {
    for (std::uint64_t seed = 1; seed <= 1000; ++seed)
      ASSERT_EQ(run(named(name), seed, false).failure, "") << name << ", seed " << seed;
  }
}

void expect_no_stall(std::string_view name) {
  expect_always(name, [](const Outcome& outcome) { return outcome.tally.stalls == 0; });
}

void expect_no_miss(std::string_view name) {
  expect_always(name, [](const Outcome& outcome) { return outcome.failure.empty(); });
}

TEST(EveryAllowance, HasAStrictForm) {
  std::set<std::string_view> strict;
  for (const Names& names : {kSuddenLoss, kUnknownLink, kHungEdge, kGuests, kDelays})
    strict.insert(names.begin(), names.end());
  for (const Case& one : cases())
    EXPECT_EQ(strict.contains(one.name), one.known_misses > 0 && one.known_misses < 1) << one.name;
}

TEST(NoAllowanceIsNeeded, ForASuddenLoss) {
  KNOWN_ISSUE("sudden-loss", { expect_no_allowance_needed(kSuddenLoss); });
}

TEST(NoAllowanceIsNeeded, ForALinkOfUnknownWidth) {
  KNOWN_ISSUE("unknown-link", { expect_no_allowance_needed(kUnknownLink); });
}

TEST(NoAllowanceIsNeeded, ForAHungEdge) {
  KNOWN_ISSUE("hung-edge-in-full-site", { expect_no_allowance_needed(kHungEdge); });
}

TEST(NoAllowanceIsNeeded, ForGuests) {
  KNOWN_ISSUE("cannot-be-lowered", { expect_no_allowance_needed(kGuests); });
}

TEST(NoAllowanceIsNeeded, ForDelays) {
  KNOWN_ISSUE("delay-looks-like-a-full-link", { expect_no_allowance_needed(kDelays); });
}

TEST(NobodyStalls, WhileNewcomersFillALinkOfUnknownWidth) {
  KNOWN_ISSUE("unknown-link", { expect_no_stall("stay-full-site"); });
}

TEST(NobodyStalls, WhenSmallEdgesLoseHalfOfTheirLinks) {
  KNOWN_ISSUE("sudden-loss", { expect_no_stall("halve-small-site"); });
}

TEST(NobodyIsLeftToStall, OnEdgesWithAFewViewersEach) {
  KNOWN_ISSUE("too-few-to-be-lowered", { expect_no_miss("halve-tiny-site"); });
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

TEST(NobodyStalls, WhenRequestsFillAQuotaThatCannotBeRead) {
  KNOWN_ISSUE("lowering-saves-only-bytes", { expect_no_stall("halve-quota"); });
}

TEST(NobodyStalls, WhoConnectsAgainAmongACrowd) {
  KNOWN_ISSUE("reconnecting-in-a-crowd", { expect_no_stall("reconnect-in-crowd"); });
}

TEST(NobodyStalls, WhoseEdgeHangsAfterTheFirstSegment) {
  KNOWN_ISSUE("too-little-buffered", { expect_no_stall("hang-under-newcomers"); });
}

TEST(NobodyStalls, WhoMeetsTwoSilentEdgesInARow) {
  KNOWN_ISSUE("too-little-buffered", { expect_no_stall("hang-two-edges"); });
}

TEST(NobodyStalls, BecauseHalfOfTheOthersHaveASlowProvider) {
  KNOWN_ISSUE("slow-provider", { expect_no_stall("throttled-half"); });
}

TEST(NobodyIsLowered, BecauseSomeHaveASlowProvider) {
  KNOWN_ISSUE("slow-provider", {
    expect_always("throttled-provider", [](const Outcome& outcome) { return !outcome.lowered; });
  });
}

TEST(NobodyIsRefused, WhoComesInASuddenCrowdThatFits) {
  KNOWN_ISSUE("crowd-refused-with-room", { expect_no_miss("sudden-crowd"); });
}

TEST(NobodyIsRefused, FarBelowAQuotaThatCannotBeRead) {
  KNOWN_ISSUE("crowd-refused-with-room",
              { expect_always("crowd-quota", [](const Outcome& outcome) { return outcome.use >= 0.66; }); });
}

TEST(NobodyIsLowered, ByACrowdOnASmallEdge) {
  KNOWN_ISSUE("crowd-lowers-a-site", {
    expect_always("small-crowd-link", [](const Outcome& outcome) { return !outcome.lowered; });
  });
}

TEST(AnEdge, NoticesWithinASecondThatItsLinkCarriesSevenTenthsOfTheDemand) {
  KNOWN_ISSUE("sudden-loss", { expect_no_miss("mild-loss-is-noticed"); });
}

TEST(AnEdge, AsksForACeilingWithinASecondOfAHalving) {
  for (const std::string_view name : {"halving-is-answered", "answered-after-a-rush"})
    KNOWN_ISSUE("sudden-loss", { expect_no_miss(name); });
}

TEST(NobodyIsHeldUpForLong, WhenPathsGrowLonger) {
  for (const std::string_view name : {"delay-a-fifth", "delay-most", "delay-all"})
    KNOWN_ISSUE("delay-looks-like-a-full-link", { expect_no_miss(name); });
}

TEST(NobodyIsLowered, WhenAllPathsGrowLonger) {
  KNOWN_ISSUE("delay-looks-like-a-full-link", { expect_no_miss("longer-path"); });
}

}  // namespace
}  // namespace tidewave::sim::load
