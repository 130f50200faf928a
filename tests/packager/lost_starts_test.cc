// Crash loops in which a fault lost a start or held it up. journal/ingest-lost-starts.md has their causes.
#include <gmock/gmock.h>

#include "packager/hard_seeds.h"

namespace tidewave::packager {
namespace {

void expect_right(Naming naming, std::string_view setting, std::initializer_list<std::uint64_t> seeds) {
  for (const std::uint64_t seed : seeds) EXPECT_EQ(wrong_answers_in(naming, setting, seed), "");
}

TEST(LostStarts, ABacklogIsTakenInTheOrderOfItsSending) {
  expect_right(Naming::kNewNames, "stall", {24000113, 24000191});
  expect_right(Naming::kReusedNames, "stall", {24000148, 24000191});
  expect_right(Naming::kReusedNames, "outage", {21000082, 24000004, 24000016, 24000135});
  expect_right(Naming::kFixedNumber, "outage", {34});
}

TEST(LostStarts, ASegmentIsNoYoungerForHavingBeenHeldUp) {
  expect_right(Naming::kReusedNames, "stall", {100, 21000014, 24000195});
  expect_right(Naming::kReusedNames, "takeovers", {94});
  expect_right(Naming::kReusedNames, "bad_link", {24000085});
  expect_right(Naming::kReusedNames, "late_close", {24000089});
}

TEST(LostStarts, ARunGetsNoBenefitOfTheDoubtAfterASignOfARestart) {
  expect_right(Naming::kReusedNames, "stall", {21});
  expect_right(Naming::kReusedNames, "frozen", {24000097});
  expect_right(Naming::kReusedNames, "storm", {69});
  expect_right(Naming::kReusedNames, "late_close", {24000025});
  expect_right(Naming::kFixedNumber, "outage", {11});
  expect_right(Naming::kFixedNumber, "stall", {21});
  expect_right(Naming::kFixedNumber, "bad_link", {24000079});
}

TEST(LostStarts, AnInitSegmentOrKeyFromBeforeTheMediaIsInDoubt) {
  expect_right(Naming::kReusedNames, "bad_link", {24000076, 24000109});
  expect_right(Naming::kReusedNames, "stall", {24000076});
  expect_right(Naming::kReusedNames, "late_close", {57, 95, 24000125});
  expect_right(Naming::kReusedNames, "outage", {24000146});
  expect_right(Naming::kReusedNames, "takeovers", {24000149});
  expect_right(Naming::kReusedNames, "storm", {22});
}

TEST(LostStarts, BehindAProxyWhatMayBeTheLastRunsIsRefusedAsSuch) {
  expect_right(Naming::kReusedNames, "proxy", {42, 62, 24000059});
}

TEST(LostStarts, ANumberDoesNotVouchForALateFileThatARestartCanHaveMade) {
  expect_right(Naming::kFixedNumber, "outage", {24000044, 24000122});
  expect_right(Naming::kFixedNumber, "stall", {24000170});
  expect_right(Naming::kFixedNumber, "takeovers", {24000012});
  expect_right(Naming::kFixedNumber, "proxy", {24000135});
  expect_right(Naming::kFixedNumber, "late_close", {24000071, 25000157});
  expect_right(Naming::kFixedNumber, "frozen", {24000200});
}

TEST(LostStarts, ANumberThatTwoProcessesHaveUsedCountsAsNone) {
  expect_right(Naming::kFixedNumber, "bad_link", {24000076});
  expect_right(Naming::kFixedNumber, "stall", {24000076, 24000085, 24000139, 24000184});
  expect_right(Naming::kFixedNumber, "outage", {24000146});
  expect_right(Naming::kFixedNumber, "origin_restart", {24000143});
  expect_right(Naming::kFixedNumber, "proxy", {24000187});
}

TEST(LostStarts, EntriesThatStillWaitDoNotGetTheSuccessorsInitSegmentOrKey) {
  expect_right(Naming::kFixedNumber, "bad_link", {25000069, 26000127});
  expect_right(Naming::kFixedNumber, "stall", {25000086});
  expect_right(Naming::kFixedNumber, "outage", {25000180});
}

TEST(LostStarts, AFileIsADeadProcesssIfWhatCameWithItWas) {
  expect_right(Naming::kReusedNames, "stall", {26000121});
  expect_right(Naming::kReusedNames, "takeovers", {26000041});
  expect_right(Naming::kReusedNames, "late_close", {25000133});
}

TEST(LostStarts, WhatAProxyDeliversLateShowsNoProcessAlive) {
  expect_right(Naming::kFixedNumber, "proxy", {25000133, 25000142, 26000006, 26000008, 26000123, 26000142});
  expect_right(Naming::kReusedNames, "proxy", {25000098, 25000123, 26000008, 26000077});
}

TEST(LostStarts, APlaylistAfterASignOfARestartIsNotCalledPublished) {
  expect_right(Naming::kFixedNumber, "stall", {26000023});
}

TEST(LostStarts, ARestartTakesThePlaceOfADiscontinuityThatNeverGotItsSegment) {
  expect_right(Naming::kNewNames, "storm", {26000162});
}

}  // namespace
}  // namespace tidewave::packager
