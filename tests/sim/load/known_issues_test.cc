// The cases that the controller still fails, with the promises' own demand: they hold in every seed.
// None may be worse than its record in rates.cc.
#include <algorithm>
#include <set>

#include "sim/load/rates.h"
#include "support/known_issue.h"
#include "support/seeds.h"

namespace tidewave::sim::load {
namespace {

using testing::Each;

const Case& named(std::string_view name) {
  const auto chosen = std::ranges::find(cases(), name, &Case::name);
  if (chosen == cases().end()) throw std::invalid_argument("there is no such case");
  return *chosen;
}

constexpr std::uint64_t kSeeds = 20;

// What a case gave, for a bug that shows as `event`.
struct Sample {
  std::string_view name;
  int Counts::*event;
  Counts counts;
};

std::ostream& operator<<(std::ostream& out, const Sample& sample) {
  return out << sample.name << ": " << sample.counts;
}

MATCHER(Never, "never shows") {
  return arg.counts.*arg.event == 0;
}

MATCHER(AsRecorded, "is in rates.cc") {
  return !is_more_frequent(arg.name, arg.counts, arg.event) && !is_worse_than_recorded(arg.name, arg.counts);
}

Sample sample(std::string_view name, int Counts::*event, std::uint64_t most_seeds = 1000) {
  Counts counts;
  count_seeds(kSeeds, most_seeds, [&](std::uint64_t index) {
    counts.add(run(named(name), index + 1, false));
    return counts.*event > 0;
  });
  return {name, event, counts};
}

Sample misses(std::string_view name) {
  return sample(name, &Counts::missed);
}

Sample stalls(std::string_view name) {
  return sample(name, &Counts::stalled);
}

Sample lowerings(std::string_view name) {
  return sample(name, &Counts::lowered);
}

// The cases whose allowances one issue explains. It is not fixed until none of them needs one.
using Names = std::vector<std::string_view>;
const Names kSuddenLoss{"halve-small-site", "halve-site-link", "halve-twice-link", "halve-one-of-many",
                        "audio-halve-link"};
const Names kUnknownLink{"cold-crowd-link", "crowd-link",  "audio-crowd-link",
                         "audio-ramp-link", "link-widens", "pause"};
const Names kHungEdge{"lose-edge-processor"};
const Names kLossyHomes{"crowded-homes"};
const Names kDelays{"longer-path", "hiccup", "hiccup-small", "congested-provider"};

// Once one case has missed, the others need not be searched for a miss.
std::vector<Sample> misses_of_each(const Names& names) {
  std::vector<Sample> samples;
  for (const std::string_view name : names) {
    const bool is_unseen = testing::Value(samples, Each(Never()));
    samples.push_back(is_unseen ? misses(name) : sample(name, &Counts::missed, kSeeds));
  }
  return samples;
}

TEST(Rates, AreRecordedForEveryCase) {
  for (const Case& one : cases()) EXPECT_FALSE(is_worse_than_recorded(one.name, {.seeds = 40})) << one.name;
}

TEST(Rates, AllowForChanceAndNoMore) {
  EXPECT_FALSE(is_worse_than_recorded("calm", {.seeds = 40, .missed = 1}));
  EXPECT_TRUE(is_worse_than_recorded("calm", {.seeds = 40, .missed = 5}));
  EXPECT_TRUE(is_worse_than_recorded("calm", {.seeds = 40, .lowered = 5}));
  EXPECT_FALSE(is_worse_than_recorded("longer-path", {.seeds = 200, .missed = 12}));
  EXPECT_TRUE(is_worse_than_recorded("longer-path", {.seeds = 200, .missed = 30}));
  EXPECT_TRUE(is_worse_than_recorded("longer-path", {.seeds = 200, .missed = 7, .stalled = 7}));
  EXPECT_FALSE(
      is_worse_than_recorded("hang-two-edges", {.seeds = 20, .missed = 20, .stalled = 20, .stalls = 1000}));
  EXPECT_TRUE(
      is_worse_than_recorded("hang-two-edges", {.seeds = 20, .missed = 20, .stalled = 20, .stalls = 2000}));
}

TEST(EveryAllowance, HasAStrictForm) {
  std::set<std::string_view> strict;
  for (const Names& names : {kSuddenLoss, kUnknownLink, kHungEdge, kLossyHomes, kDelays})
    strict.insert(names.begin(), names.end());
  for (const Case& one : cases())
    EXPECT_EQ(strict.contains(one.name), one.known_misses > 0 && one.known_misses < 1) << one.name;
}

TEST(NoAllowanceIsNeeded, ForASuddenLoss) {
  EXPECT_KNOWN_ISSUE("sudden-loss", misses_of_each(kSuddenLoss), Each(Never()), Each(AsRecorded()));
}

TEST(NoAllowanceIsNeeded, ForALinkOfUnknownWidth) {
  EXPECT_KNOWN_ISSUE("unknown-link", misses_of_each(kUnknownLink), Each(Never()), Each(AsRecorded()));
}

TEST(NoAllowanceIsNeeded, ForAHungEdge) {
  EXPECT_KNOWN_ISSUE("hung-edge-in-full-site", misses_of_each(kHungEdge), Each(Never()), Each(AsRecorded()));
}

TEST(NoAllowanceIsNeeded, ForViewersWhoseOwnLinksLosePackets) {
  EXPECT_KNOWN_ISSUE("lossy-newcomers-close-an-edge", misses_of_each(kLossyHomes), Each(Never()),
                     Each(AsRecorded()));
}

TEST(NoAllowanceIsNeeded, ForDelays) {
  EXPECT_KNOWN_ISSUE("delay-looks-like-a-full-link", misses_of_each(kDelays), Each(Never()),
                     Each(AsRecorded()));
}

TEST(NobodyStalls, WhenASiteOfUnevenEdgesIsHalved) {
  EXPECT_KNOWN_ISSUE("rare-overload-misses", run(named("halve-uneven-site"), 119, false).tally.stalls,
                     /*wanted=*/0, /*today=*/testing::Le(1));
}

TEST(NobodyStalls, OnFullEdgesThatKnowTheirLinks) {
  EXPECT_EQ(run(named("rated-stay-full-site"), 40, false).tally.stalls, 0);
}

TEST(NobodyStalls, WhenOneOfSuchEdgesIsLost) {
  EXPECT_EQ(run(named("rated-lose-edge"), 10015, false).tally.stalls, 0);
}

TEST(NobodyStalls, WhenOneOfOnlyTwoSuchEdgesIsLost) {
  for (std::uint64_t seed = 1; seed <= kSeeds; ++seed)
    EXPECT_EQ(kill_one_of_two(seed).tally.stalls, 0) << seed;
}

TEST(NobodyStalls, WhenSuchEdgesHaveShortQueues) {
  EXPECT_THAT(sample("rated-short-queues", &Counts::stalled, kSeeds), AsRecorded());
  EXPECT_KNOWN_ISSUE("rated-full-edges-stall", run(named("rated-short-queues"), 10067, false).tally.stalls,
                     /*wanted=*/0, /*today=*/testing::Le(1));
}

// These pass on their usual seeds, so they have no allowance. The one that misses most often is searched
// first.
TEST(CasesWithoutAnAllowance, HoldOnEverySeed) {
  const Names names{"delay-most-plays-on",  "narrow-site-link",    "ramp-link",
                    "halve-edge-link",      "halve-for-good-link", "halve-some-lowerable",
                    "cold-crowd-processor", "slow-readers",        "calm",
                    "halving-is-noticed",   "halve-edge-quota",    "far-slow-machine",
                    "far-delay-most"};
  EXPECT_KNOWN_ISSUE("rare-overload-misses", misses_of_each(names), Each(Never()), Each(AsRecorded()));
}

TEST(NobodyStalls, WhileNewcomersFillALinkOfUnknownWidth) {
  EXPECT_KNOWN_ISSUE("unknown-link", stalls("cold-crowd-link"), Never(), AsRecorded());
}

TEST(NobodyStalls, WhenSmallEdgesLoseHalfOfTheirLinks) {
  EXPECT_KNOWN_ISSUE("sudden-loss", stalls("halve-small-site"), Never(), AsRecorded());
}

TEST(NobodyIsLeftToStall, OnEdgesWithAFewViewersEach) {
  EXPECT_KNOWN_ISSUE("too-few-to-be-lowered", misses("halve-tiny-site"), Never(), AsRecorded());
}

TEST(NobodyStalls, OnEdgesWithAFewViewersEach) {
  EXPECT_KNOWN_ISSUE("too-few-to-be-lowered", stalls("halve-tiny-site"), Never(), AsRecorded());
}

TEST(NobodyIsLowered, WhenThePathsOfAFewViewersGrowLonger) {
  EXPECT_KNOWN_ISSUE("delay-looks-like-a-full-link", misses("delay-tiny-site"), Never(), AsRecorded());
}

TEST(NobodyIsLowered, WhenASiteWithFullLinksLosesAnEdge) {
  EXPECT_KNOWN_ISSUE("lost-edge-lowers-a-site", lowerings("lose-edge-link"), Never(), AsRecorded());
}

TEST(NobodyStalls, WhenALinkLosesThreeQuarters) {
  EXPECT_KNOWN_ISSUE("sudden-loss", stalls("lose-three-quarters"), Never(), AsRecorded());
}

TEST(NobodyStalls, WhenAnEdgeOfAFullSiteHangs) {
  EXPECT_KNOWN_ISSUE("hung-edge-in-full-site", stalls("lose-edge-processor"), Never(), AsRecorded());
}

TEST(NobodyStalls, WhenABackupSiteGetsMoreViewersThanItCarries) {
  EXPECT_KNOWN_ISSUE("too-many-guests", stalls("too-many-guests"), Never(), AsRecorded());
}

TEST(NobodyStalls, WhenThatSiteCanPassThemOn) {
  EXPECT_KNOWN_ISSUE("too-many-guests", stalls("far-too-many-guests"), Never(), AsRecorded());
}

TEST(NobodyStalls, WhenTheirPlayersCannotBeLowered) {
  EXPECT_KNOWN_ISSUE("cannot-be-lowered", stalls("halve-unlowerable"), Never(), AsRecorded());
}

TEST(NobodyStalls, WhenRequestsFillAQuotaThatCannotBeRead) {
  EXPECT_KNOWN_ISSUE("lowering-saves-only-bytes", stalls("halve-quota"), Never(), AsRecorded());
}

TEST(NobodyStalls, WhoConnectsAgainAmongACrowd) {
  EXPECT_KNOWN_ISSUE("reconnecting-in-a-crowd", stalls("reconnect-in-crowd"), Never(), AsRecorded());
}

TEST(NobodyStalls, WhoseEdgeHangsAfterTheFirstSegment) {
  EXPECT_KNOWN_ISSUE("too-little-buffered", stalls("hang-under-newcomers"), Never(), AsRecorded());
}

TEST(NobodyStalls, WhoMeetsTwoSilentEdgesInARow) {
  EXPECT_KNOWN_ISSUE("too-little-buffered", stalls("hang-two-edges"), Never(), AsRecorded());
}

TEST(NobodyStalls, BecauseHalfOfTheOthersHaveASlowProvider) {
  EXPECT_KNOWN_ISSUE("slow-provider", stalls("throttled-half"), Never(), AsRecorded());
}

TEST(NobodyIsLowered, BecauseSomeHaveASlowProvider) {
  EXPECT_KNOWN_ISSUE("slow-provider", lowerings("throttled-provider"), Never(), AsRecorded());
}

TEST(NobodyIsLowered, BecauseOneAddressHasASlowLink) {
  EXPECT_KNOWN_ISSUE("slow-provider", lowerings("slow-subscriber"), Never(), AsRecorded());
}

TEST(NobodyStalls, BecauseMostOfTheOthersShareASlowPath) {
  EXPECT_KNOWN_ISSUE("slow-provider", stalls("slow-path-to-a-nat"), Never(), AsRecorded());
}

TEST(NobodyIsRefused, WhoComesInASuddenCrowdThatFits) {
  EXPECT_THAT(sample("sudden-crowd", &Counts::missed, kSeeds), Never());
}

TEST(NobodyIsRefused, FarBelowAQuotaThatCannotBeRead) {
  double least_use = 1;
  for (std::uint64_t seed = 1; seed <= kSeeds; ++seed)
    least_use = std::min(least_use, run(named("crowd-quota"), seed, false).use);
  EXPECT_KNOWN_ISSUE("crowd-refused-with-room", least_use, /*wanted=*/testing::Ge(0.66),
                     /*today=*/testing::Ge(0.5));
}

TEST(NobodyIsLowered, ByACrowdOnASmallEdge) {
  EXPECT_KNOWN_ISSUE("crowd-lowers-a-site", lowerings("small-crowd-link"), Never(), AsRecorded());
}

TEST(AnEdge, NoticesWithinASecondThatItsLinkCarriesSevenTenthsOfTheDemand) {
  EXPECT_KNOWN_ISSUE("sudden-loss", misses("mild-loss-is-noticed"), Never(), AsRecorded());
}

TEST(AnEdge, AsksForACeilingWithinASecondOfAHalving) {
  EXPECT_KNOWN_ISSUE("sudden-loss", misses("halving-is-answered"), Never(), AsRecorded());
}

TEST(NobodyIsHeldUpForLong, WhenSomePathsGrowFarLonger) {
  EXPECT_KNOWN_ISSUE("delay-looks-like-a-full-link", misses("delay-a-fifth"), Never(), AsRecorded());
}

TEST(NobodyIsHeldUpForLong, BesideGreedyDownloads) {
  std::vector<std::int64_t> waits;
  for (std::uint64_t seed = 1; seed <= 400; ++seed) {
    const Outcome outcome = run(named("greedy-on-small-edge"), seed, false);
    EXPECT_THAT(outcome.failure, testing::AnyOf("", "held up")) << seed;
    EXPECT_EQ(outcome.tally.refused, 0) << seed;
    waits.push_back(outcome.tally.longest_wait / 1ms);
  }
  std::ranges::sort(waits);
  EXPECT_LT(waits[waits.size() / 2], 500);
  EXPECT_KNOWN_ISSUE("slow-when-full", waits.back(), /*wanted=*/testing::Lt(500),
                     /*today=*/testing::Le(1900));
}

TEST(NobodyIsLowered, WhenAllPathsGrowLonger) {
  EXPECT_KNOWN_ISSUE("delay-looks-like-a-full-link", misses("longer-path"), Never(), AsRecorded());
}

}  // namespace
}  // namespace tidewave::sim::load
