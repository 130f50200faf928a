// Broadcasts in which a restart or a takeover meets lost or held uploads. journal/bugs/changes-of-source.md
// traces each.
#include <gmock/gmock.h>

#include <set>

#include "packager/oracle.h"
#include "support/known_issue.h"

namespace tidewave::packager {
namespace {

using Kinds = std::set<std::string>;
using enum Naming;

struct Seed {
  Naming naming;
  std::string_view setting;
  std::uint64_t number;

  Kinds kinds() const {
    Kinds all;
    for (const auto& [kind, example] : findings_of({number, naming, setting_named(setting)}).examples)
      all.insert(kind);
    return all;
  }
};

void expect_right(std::initializer_list<Seed> seeds) {
  for (const Seed& seed : seeds) EXPECT_EQ(seed.kinds(), Kinds{}) << seed.setting << ' ' << seed.number;
}

void expect_open(std::string_view issue, const Seed& seed, const Kinds& today) {
  EXPECT_KNOWN_ISSUE(issue, seed.kinds(), Kinds{}, today) << seed.setting << ' ' << seed.number;
}

TEST(ChangesAtOnce, SoundAndSubtitlesLeaveASourceWhereItsPicturesDo) {
  expect_right({{kNumbered, "all_at_once", 894000272},
                {kPush, "uplink", 555000694},
                {kPush, "aged_uplink", 902000566},
                {kPush, "aged_uplink", 902000640}});
}

TEST(ChangesAtOnce, SoundWaitsForLastPicturesThatBeginAnAd) {
  expect_right({{kNumbered, "all_at_once", 906000474},
                {kPush, "all_at_once", 906000474},
                {kNewNames, "all_at_once", 906000474}});
}

TEST(ChangesAtOnce, ASourceGoesOnAirWithItsFirstPictures) {
  expect_right(
      {{kPush, "uplink", 666000618}, {kPush, "aged_uplink", 902000327}, {kNumbered, "backup", 903001657}});
}

TEST(ChangesAtOnce, ARestartWaitsForUploadsThatAreKnownToBeInFlight) {
  expect_right({{kPush, "storm", 902000488},
                {kPush, "storm", 902000884},
                {kPush, "storm", 902000951},
                {kNumbered, "outage", 902000303},
                {kNumbered, "outage", 903001544},
                {kNumbered, "storm", 903000884},
                {kPush, "storm", 902000555}});
}

TEST(ChangesAtOnce, ARestartEndsTheWaitOfAVariantThatJoins) {
  expect_right({{kNewNames, "storm", 891000290}});
  // It waits for the others until the restart is heard of.
  expect_open("changes-at-once", {kNumbered, "storm", 903000901}, {"flaw:slow"});
}

TEST(ChangesAtOnce, EntriesThatAStartHasReadBackBelongToTheOneBefore) {
  expect_right(
      {{kNewNames, "storm", 555000244}, {kNewNames, "storm", 891000267}, {kNewNames, "storm", 903001127}});
}

TEST(ChangesAtOnce, ARunWhosePlaylistWasHeldUpDoesNotKeepARestartWaiting) {
  expect_right({{kNewNames, "stall", 904000821}, {kNewNames, "outage", 904000360}});
}

TEST(ChangesAtOnce, ARenditionThatHasLostItsFirstPlaylistsBeginsNoRun) {
  expect_right({{kNewNames, "stall", 904000042}});
}

TEST(ChangesAtOnce, AJoinerKeepsWhatOnlyItsHeldPlaylistsList) {
  // It waits for a video segment of 6 s.
  expect_open("changes-at-once", {kNewNames, "own_numbers", 904000814}, {"flaw:slow"});
}

TEST(ChangesAtOnce, ARestartWaitsForAPlaylistWhoseDatesAreBeingCompared) {
  expect_right({{kNumbered, "stall", 903000753}});
}

TEST(ChangesAtOnce, WhatAStartHasReadBackCountsWhileItsOwnEntriesWait) {
  expect_right({{kNewNames, "storm", 905000007}});
}

TEST(ChangesAtOnce, NoTimeIsLeftOutThatSubtitlesHaveGoneBeyond) {
  expect_right({{kNumbered, "storm", 905000319}});
}

TEST(ChangesAtOnce, ADatedJoinerWaitsForTheAdWhoseTimestampsItHas) {
  expect_right({{kNumbered, "own_numbers", 906000095}});
}

TEST(ChangesAtOnce, NoGapReplacesASegmentWhosePlaceIsBeingFound) {
  expect_right({{kNumbered, "storm", 903001548}});
}

TEST(ChangesAtOnce, AnOutageCountsThoughTheFirstUploadAfterItIsNotOverdue) {
  expect_right({{kPush, "uplink", 903001426}});
}

TEST(ChangesAtOnce, ABacklogCorrectsTheGuessAtItsFirstSegment) {
  expect_right({{kPush, "hidden_proxy", 902000241}});
}

TEST(ChangesAtOnce, SoundReturnsAtItsOwnPaceWithASegmentThatAnAdHasCut) {
  expect_right({{kNumbered, "all_at_once", 891000069}});
}

TEST(ChangesAtOnce, AVariantThatJoinsBeforeTheMasterGetsItsLaddersNumbers) {
  expect_right({{kNumbered, "frozen", 902000677}});
}

TEST(ChangesAtOnce, ADeadVariantEndsWithTheGapsThatItsLadderDeclares) {
  expect_right({{kNumbered, "all_at_once", 894000097},
                {kNumbered, "all_at_once", 902000179},
                {kNumbered, "all_at_once", 902000314}});
}

// The other source is on air for one segment, and the long subtitles need its two discontinuities too.
TEST(ChangesAtOnce, EveryTrackCountsAShortTimeOffAir) {
  expect_right({{kPush, "uplink", 893000039}, {kNumbered, "takeovers", 902000394}});
}

TEST(ChangesAtOnce, ATakeoverWaitsForPicturesThatPushStillHolds) {
  expect_right({{kPush, "takeovers", 893000185}, {kPush, "takeovers", 893000337}});
}

TEST(ChangesAtOnce, SoundWaitsForLastPicturesThatComeInTheSameTurn) {
  expect_right({{kPush, "uplink", 971000073}});
}

TEST(ChangesAtOnce, AVariantThatLagsListsPicturesOnceThoughTheirSourceHasLeftAndReturned) {
  expect_right({{kNumbered, "takeovers", 971000594}});
}

// PlacementTwins has a twin for each.
TEST(ChangesAtOnce, LoseWhatComesAfterViewersHadToGoOn) {
  // The backup's end marker comes while the main's uploads are held up.
  expect_open("late-or-gone", {kNumbered, "takeovers", 971002783}, {"lost:v"});
  expect_open("late-or-gone", {kPush, "storm", 555000891}, {"lost:v"});
  expect_open("late-or-gone", {kNumbered, "takeovers", 902000586}, {"lost:a"});
  expect_open("late-or-gone", {kNumbered, "all_at_once", 902000153}, {"lost:s"});
  expect_open("late-or-gone", {kNumbered, "rare_cues", 904000410}, {"wrong:slip"});
}

// Its first upload was lost. The playlist that brings its next play still lists the first, and gets 409.
TEST(ChangesAtOnce, RefuseTheFirstPlayOfAFileThatComesWithItsSecond) {
  for (const std::uint64_t number : {906000063, 906000204})
    expect_open("late-or-gone", {kNumbered, "replays", number}, {"flaw:refused"});
}

// The oracle's viewer looks every 5 s, and the target duration is 2 s.
TEST(ChangesAtOnce, SlideABacklogPastAViewerWhoReloadsRarely) {
  expect_open("reloads-too-rarely", {kPush, "uplink", 904000064},
              {"lost:v", "untrue:200", "wrong:skipped", "wrong:slip"});
  expect_open("reloads-too-rarely", {kPush, "uplink", 904000910},
              {"wrong:lowered-time", "wrong:skipped", "wrong:slip"});
  expect_open("reloads-too-rarely", {kPush, "uplink", 971000240},
              {"lost:v", "untrue:200", "wrong:skipped", "wrong:slip"});
}

TEST(ChangesAtOnce, ShowAllOfThoseBacklogsToAViewerWhoReloadsInTime) {
  for (const std::uint64_t number : {904000064, 904000910, 971000240}) {
    for (const Duration period : {1000ms, 2000ms, 2300ms, 3000ms, 3900ms})
      EXPECT_EQ(findings_of({number, kPush, setting_named("uplink")}, period).text(), "") << number;
  }
}

TEST(ChangesAtOnce, MisplaceMediaThatHasNoClock) {
  expect_open("unreadable-media", {kNumbered, "storm", 666000679},
              {"flaw:misaligned", "flaw:out-of-step", "flaw:uneven-end", "wrong:slip"});
  expect_open("unreadable-media", {kPush, "frozen", 902000508}, {"wrong:drift-a"});
  expect_open("unreadable-media", {kNumbered, "storm", 904000378},
              {"flaw:misaligned", "flaw:needless-discontinuity", "flaw:out-of-step", "wrong:order",
               "wrong:period-s", "wrong:period-v"});
  // Until its pictures come, the backup's sound is what a radio channel sends.
  expect_open("unreadable-media", {kPush, "aged_uplink", 902000904}, {"lost:a"});
}

// One seed for each sentence of the known issue.
TEST(ChangesAtOnce, HaveFlawsLeft) {
  expect_open("changes-at-once", {kNumbered, "backup", 907001020}, {"lost:s"});
  expect_open("changes-at-once", {kNumbered, "all_at_once", 907001166}, {"lost:s"});
  expect_open("changes-at-once", {kNumbered, "all_at_once", 907000531}, {"wrong:slip"});
  expect_open("changes-at-once", {kNumbered, "storm", 907001372}, {"flaw:out-of-step", "wrong:slip"});
  expect_open("changes-at-once", {kNumbered, "one_cut", 907000961}, {"flaw:no-end"});
  expect_open("changes-at-once", {kNewNames, "late_close", 905000100}, {"wrong:false-end"});
  expect_open("changes-at-once", {kNumbered, "all_at_once", 905000067}, {"wrong:period-a"});
  expect_open("changes-at-once", {kNumbered, "proxy", 555000636}, {"flaw:gap-in-all"});
  expect_open("changes-at-once", {kNumbered, "storm", 903001389}, {"flaw:needless-discontinuity"});
  expect_open("changes-at-once", {kNumbered, "stall", 555000743}, {"flaw:slow"});
  expect_open("changes-at-once", {kNumbered, "hidden_proxy", 555000182}, {"flaw:late-end"});
  expect_open("changes-at-once", {kNumbered, "storm", 555000426}, {"flaw:out-of-step"});
  expect_open("changes-at-once", {kNumbered, "storm", 903000210},
              {"flaw:misaligned", "flaw:out-of-step", "flaw:uneven-end"});
  expect_open("changes-at-once", {kNumbered, "storm", 903001070}, {"flaw:no-master"});
}

}  // namespace
}  // namespace tidewave::packager
