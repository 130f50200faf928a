// Crash loops in which a playlist was given to another start's run. journal/ingest-ties.md has their causes.
#include <gmock/gmock.h>

#include "packager/hard_seeds.h"

namespace tidewave::packager {
namespace {

using Seeds = std::initializer_list<std::pair<std::string_view, std::uint64_t>>;

// Those of the broadcasts that have a wrong listing or an untrue reply.
std::string wrong_answers(Naming naming, Seeds seeds) {
  std::string text;
  for (const auto& [setting, seed] : seeds) text += wrong_answers_in(naming, setting, seed);
  return text;
}

TEST(Ties, APlaylistThatWasHeldUpIsNoSignOfLife) {
  EXPECT_EQ(wrong_answers(Naming::kNewNames, {{"bad_link", 23000049}, {"late_close", 24000013}}), "");
  EXPECT_EQ(wrong_answers(Naming::kReusedNames, {{"stall", 53}, {"storm", 24000140}}), "");
}

TEST(Ties, ALateRenditionDoesNotBeginARunOfItsOwn) {
  EXPECT_EQ(
      wrong_answers(
          Naming::kNewNames,
          {{"bad_link", 24000165}, {"proxy", 24000102}, {"hidden_proxy", 24000148}, {"storm", 24000175}}),
      "");
}

TEST(Ties, ARenditionThatReturnsNeedsOneToo) {
  EXPECT_EQ(wrong_answers(Naming::kFixedNumber, {{"origin_restart", 24000164}, {"storm", 24000131}}), "");
}

TEST(Ties, APlaylistFromBeforeARunIsNeitherThatRunsNorItsSuccessors) {
  EXPECT_EQ(wrong_answers(
                Naming::kReusedNames,
                {{"bad_link", 23000165}, {"frozen", 21000195}, {"outage", 24000085}, {"frozen", 25000050}}),
            "");
  EXPECT_EQ(wrong_answers(Naming::kNewNames, {{"proxy", 24000119}, {"hidden_proxy", 24000052}}), "");
}

TEST(Ties, ARunsPlaylistIsNotGivenToItsForerunner) {
  EXPECT_EQ(wrong_answers(Naming::kReusedNames, {{"bad_link", 24000189}}), "");
  EXPECT_EQ(wrong_answers(Naming::kNewNames, {{"proxy", 24000011}}), "");
}

TEST(Ties, ANumberVouchesForNothingAfterASignOfARestart) {
  EXPECT_EQ(wrong_answers(Naming::kFixedNumber, {{"origin_restart", 24000156},
                                                 {"origin_restart", 24000200},
                                                 {"late_close", 24000146},
                                                 {"takeovers", 24000124},
                                                 {"takeovers", 24000029}}),
            "");
}

TEST(Ties, NorIsAFileFromLongBeforeItsRunTakenOnTrust) {
  EXPECT_EQ(wrong_answers(Naming::kFixedNumber, {{"outage", 24000124}}), "");
  EXPECT_EQ(findings_of({24000143, Naming::kFixedNumber, setting_named("late_close")}).lost, 0);
}

TEST(Ties, ARestartWithTheSameBytesShowsAfterALifeOfOneSegment) {
  EXPECT_EQ(wrong_answers(Naming::kReusedNames, {{"storm", 23000089}}), "");
}

TEST(Ties, NoReplyAwaitsAFileThatHasCome) {
  EXPECT_EQ(wrong_answers(Naming::kNewNames,
                          {{"proxy", 24000020}, {"hidden_proxy", 24000186}, {"storm", 24000002}}),
            "");
  for (const Naming naming : {Naming::kReusedNames, Naming::kFixedNumber})
    EXPECT_EQ(wrong_answers(naming, {{"takeovers", 24000125}}), "");
}

TEST(Ties, ARunBeginsAtATagThoughItsFirstRenditionHadNothingToReadBack) {
  for (const Naming naming : {Naming::kNewNames, Naming::kReusedNames, Naming::kFixedNumber})
    EXPECT_EQ(wrong_answers(naming, {{"read_back", 25000041}, {"storm", 29000074}}), "");
}

TEST(Ties, ADeadProcesssPlaylistFromAProxyDoesNotSplitItsSuccessor) {
  EXPECT_EQ(wrong_answers(Naming::kNewNames, {{"hidden_proxy", 25000027},
                                              {"hidden_proxy", 25000034},
                                              {"hidden_proxy", 25000143},
                                              {"proxy", 26000031}}),
            "");
}

TEST(Ties, AJoinerMayOvertakeItsFileWhereADeadProcessLeftOne) {
  for (const Plan& plan : plans_for(Naming::kReusedNames, "read_back", 24000142))
    EXPECT_EQ(findings_of(plan).text(), "") << plan.text();
}

TEST(Ties, LongSubtitlesStayInTheirVideosPeriod) {
  for (const Naming naming : {Naming::kReusedNames, Naming::kFixedNumber})
    EXPECT_EQ(wrong_answers(naming, {{"storm", 24000188}, {"storm", 25000110}, {"storm", 26000158}}), "");
}

TEST(Ties, NoFileFromBeforeAPauseIsListedBehindIt) {
  EXPECT_EQ(wrong_answers(Naming::kReusedNames, {{"stall", 26000019}, {"stall", 29000021}}), "");
  EXPECT_EQ(wrong_answers(Naming::kFixedNumber, {{"storm", 26000023}}), "");
}

TEST(Ties, ALateRenditionDoesNotGetItsSuccessorsInitSegment) {
  EXPECT_EQ(wrong_answers(Naming::kReusedNames, {{"bad_link", 25000124}}), "");
}

TEST(Ties, ANumberDoesNotTieItsNextStartsRenditions) {
  EXPECT_EQ(wrong_answers(Naming::kFixedNumber, {{"frozen", 26000150}}), "");
}

TEST(Ties, APlaylistFromBeforeItsNumbersRunIsNotConfirmed) {
  EXPECT_EQ(wrong_answers(Naming::kFixedNumber,
                          {{"origin_restart", 25000159}, {"takeovers", 25000198}, {"late_close", 24000143}}),
            "");
}

TEST(Ties, SegmentsAreSaidToDifferOnlyIfTheyWereCompared) {
  EXPECT_EQ(wrong_answers(Naming::kReusedNames,
                          {{"stall", 26000160}, {"outage", 26000123}, {"bad_link", 24000018}}),
            "");
}

TEST(Ties, ARouteDoesNotChooseBetweenARestartsSegmentAndTheDeadProcesss) {
  for (const Plan& plan : plans_for(Naming::kReusedNames, "hidden_proxy", 24000044))
    EXPECT_FALSE(findings_of(plan).has(kWrong)) << plan.text();
}

// journal/ingest-second-encoder.md has the causes.
TEST(Ties, AProxyThatAddsNoHeaderShowsByTheOrderOfItsRequests) {
  for (const std::uint64_t seed : {24U, 30U, 50U, 65U, 78U, 85U, 112U, 119U, 122U, 128U, 164U, 169U, 175U,
                                   184U, 185U, 186U, 189U, 197U, 199U})
    EXPECT_EQ(wrong_answers(Naming::kReusedNames, {{"hidden_proxy", 24'000'000 + seed}}), "");
}

}  // namespace
}  // namespace tidewave::packager
