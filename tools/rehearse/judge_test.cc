#include <gmock/gmock.h>

#include "rehearse/report.h"
#include "rehearse/test_run.h"

namespace tidewave::rehearse {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint64_t kNumber = 20;  // Due at 32 s, inside the step.

// The records of a flawless run, in which origin-0 was down from 30 s to 45 s.
class Judge : public testing::Test {
 protected:
  Judge() {
    audience::Figures second{
        .viewers = 10, .arrivals = 1, .segments = 5000, .wanted_kbit = 9, .received_kbit = 9};
    second.segment_wait.add(1ms, 5000);
    second.playlist_wait.add(1ms, 5000);
    records_.audience.seconds.assign(70, second);
    spread().sent = 32s;
    spread().delay.add(400ms, 70);
    records_.packager = {.publications = {{0, kNumber, 32'010ms, 32'020ms}}, .sweep = {.intact = 6}};
    records_.runners = {{.steps = {{0, {"origin-0"}}},
                         .origins = {{.name = "origin-0", .fetches = {{"a", 1}}, .seen_whole = {1s, 47s}},
                                     {.name = "origin-1", .fetches = {{"b", 1}}}}}};
  }

  audience::Spread& spread() { return records_.audience.spreads[{"match", kNumber}]; }
  audience::Figures& at(std::size_t second) { return records_.audience.seconds[second]; }
  Report report() const { return judge(run_, records_); }

  std::vector<int> broken_promises() const {
    const Report judged = report();
    std::vector<int> broken;
    for (int index = 0; index < std::ssize(judged.promises); ++index) {
      if (judged.promises[index].state == Check::State::kBroken) broken.push_back(index + 1);
    }
    EXPECT_EQ(judged.outcome, broken.empty() ? Outcome::kHeld : Outcome::kBroken);
    return broken;
  }

  std::vector<std::string> missed_guards() const {
    std::vector<std::string> missed;
    for (const Check& guard : report().guards) {
      if (guard.state == Check::State::kBroken) missed.push_back(guard.name);
    }
    return missed;
  }

  rehearse::Run run_ =
      test_run(test_scenario("[[step]]\nat = \"30s\"\ndo = \"kill\"\non = \"origin-0\"\nfor = \"15s\""));
  Records records_;
};

TEST_F(Judge, FailsARunInWhichAStrangerReachedAnExclusiveSite) {
  run_.scenario.isps = 1;
  at(5).isp_connections_at_home = 10;
  EXPECT_EQ(report().outcome, Outcome::kHeld);
  at(5).strangers = 1;
  EXPECT_EQ(report().outcome, Outcome::kBroken);
  EXPECT_THAT(missed_guards(), ElementsAre("Strangers sent to an exclusive site"));
}

TEST_F(Judge, PassesAFlawlessRun) {
  EXPECT_THAT(broken_promises(), IsEmpty());
  EXPECT_THAT(missed_guards(), IsEmpty());
}

TEST_F(Judge, GivesTwoSecondsOnlyToAnUploadThatMeetsASecondOriginsRestart) {
  Step& step = run_.scenario.steps.front();
  step.restarts_second_origin = true;
  const auto missed = [&](Duration restart, Duration acknowledged) {
    step.period.from = restart;
    records_.packager->publications = {{0, kNumber, acknowledged, acknowledged}};
    return missed_guards();
  };
  EXPECT_THAT(missed(31s, 33'900ms), IsEmpty());
  EXPECT_THAT(missed(33s, 33'900ms), IsEmpty());
  EXPECT_THAT(missed(31s, 34'100ms), ElementsAre("Upload while a second origin restarts"));
  EXPECT_THAT(missed(29s, 33'900ms), ElementsAre("Upload to acknowledgement"));
  EXPECT_THAT(missed(34s, 33'900ms), ElementsAre("Upload to acknowledgement"));
}

TEST_F(Judge, GivesNoVerdictOnAPromiseThatNothingTested) {
  records_.packager->sweep.intact = 0;
  EXPECT_EQ(report().promises[1].state, Check::State::kUnjudged);
  EXPECT_EQ(report().outcome, Outcome::kVoid);
  EXPECT_THAT(report().summary, HasSubstr("nothing tested promise 2."));
}

TEST_F(Judge, GivesNoVerdictOnAGuardThatNothingMeasured) {
  records_.audience.spreads.clear();
  const std::vector<Check> guards = report().guards;
  for (const char* name : {"Start-up", "Publish to listed and fetched"})
    EXPECT_EQ(std::ranges::find(guards, name, &Check::name)->state, Check::State::kUnjudged) << name;
}

TEST_F(Judge, NamesTheGuardThatWasMissed) {
  at(10).start_up.add(3s, 10);
  EXPECT_EQ(report().summary, "All five promises held, and one guard was missed: \"Start-up\".");
}

TEST_F(Judge, NoStepExcusesAStallWithTheLibraryAtALostSite) {
  run_.scenario.library = 0.5;
  run_.scenario.steps.push_back({.period = {50s, 55s}, .beyond_promises = true});
  at(52).stalls = 3;
  at(52).library_stalls = 2;
  EXPECT_THAT(broken_promises(), IsEmpty());
  at(52).library_stalls_in_a_loss = 1;
  EXPECT_THAT(broken_promises(), ElementsAre(5));
  EXPECT_THAT(report().promises[4].measured, HasSubstr("with the library had 1 of the stalls"));
  EXPECT_EQ(report().figures.at("reference_stalls"), 1);
}

TEST_F(Judge, NeitherKindOfViewerMakesUpForTheOther) {
  run_.scenario.library = 0.5;
  at(35).admissions = 2;
  at(35).library_admissions = 1;
  at(35).library_wait.add(600ms);
  EXPECT_THAT(missed_guards(), ElementsAre("Segment wait with the library"));
  at(35).library_recovery.add(1s, 1000);
  EXPECT_THAT(broken_promises(), IsEmpty());
  at(35).recovery.add(11s);
  EXPECT_THAT(broken_promises(), ElementsAre(5));
}

TEST_F(Judge, WrongBytesInTheSweepBreakTheFirstPromise) {
  records_.packager->sweep.wrong = 1;
  EXPECT_THAT(broken_promises(), ElementsAre(1));
}

TEST_F(Judge, AnUploadThatIsNeverAcknowledgedBreaksTheSecond) {
  records_.packager->unacknowledged = 1;
  EXPECT_THAT(broken_promises(), ElementsAre(2));
}

TEST_F(Judge, OneSlowEdgeBreaksTheFourth) {
  spread().delay.add(4100ms);
  EXPECT_THAT(broken_promises(), ElementsAre(4));
}

TEST_F(Judge, ASegmentThatNoEdgeListsBreaksTheFourth) {
  records_.audience.spreads.clear();
  EXPECT_THAT(broken_promises(), ElementsAre(4));
}

TEST_F(Judge, AnEdgeThatNeverServesItsProbeBreaksTheFourth) {
  at(69).dark_edges = 1;
  EXPECT_THAT(broken_promises(), ElementsAre(4));
}

TEST_F(Judge, ALateAudienceDoesNotHideALostSegment) {
  at(35).lateness.add(5s);
  at(35).lost_segments = 1;
  EXPECT_THAT(broken_promises(), ElementsAre(2));
}

TEST_F(Judge, ALateAudienceDoesNotHideASegmentThatTheSweepMissed) {
  at(35).lateness.add(5s);
  records_.packager->sweep.missing = 1;
  EXPECT_THAT(broken_promises(), ElementsAre(2));
}

TEST_F(Judge, ACrashFailsTheRunHoweverLateTheAudienceWas) {
  records_.runners[0].errors = {"edge-0 died"};
  EXPECT_EQ(report().outcome, Outcome::kBroken);
  at(35).lateness.add(5s);
  EXPECT_EQ(report().outcome, Outcome::kBroken);
  EXPECT_THAT(report().summary, HasSubstr("edge-0 died"));
}

TEST_F(Judge, APackagerThatWasHeldUpItselfGivesNoVerdictOnStalls) {
  records_.packager->lateness = 6s;
  at(35).stalls = 100;
  EXPECT_EQ(report().outcome, Outcome::kVoid);
  EXPECT_THAT(report().summary, HasSubstr("packager ran late"));
}

TEST_F(Judge, ASegmentThatCameWhileNoEdgeWasLiveIsNotMissingFromThem) {
  records_.packager->publications.push_back({0, kNumber - 10, 12'010ms, 12'020ms});
  at(70 - 1).unprobed = 1;
  EXPECT_THAT(broken_promises(), ElementsAre(4));
  at(14).unprobed = 1;
  EXPECT_THAT(broken_promises(), IsEmpty());
}

TEST_F(Judge, AStepInWhichNothingWasMeasuredShowsNoTimes) {
  EXPECT_TRUE(report().steps.at(0).publish_max);
  run_.scenario.steps[0].period = {34s, 36s};
  at(34).segment_wait = at(35).segment_wait = {};
  EXPECT_FALSE(report().steps.at(0).publish_max);
  EXPECT_FALSE(report().steps.at(0).wait_p999);
}

TEST_F(Judge, CountsNewcomersWhoGotNoSessionAlikeEverywhere) {
  at(5).turned_away = 7;
  records_.audience.sites["site-0"] = {.arrivals = 70, .turned_away = 7};
  const Report judged = report();
  EXPECT_THAT(judged.promises[4].measured, HasSubstr("7 newcomers turned away"));
  EXPECT_THAT(judged.guards[0].examples, ElementsAre("site-0 turned away 7 of 70"));
}

TEST_F(Judge, PublishDelayCountsFromTheAcknowledgement) {
  spread().delay.add(4100ms);
  records_.packager->publications[0].first_acknowledged = 32'500ms;
  EXPECT_THAT(broken_promises(), IsEmpty());
}

TEST_F(Judge, OriginFetchesAreSummedOverTheOrigins) {
  for (OriginRecord& origin : records_.runners[0].origins) origin.fetches["c"] = 3;
  EXPECT_THAT(broken_promises(), ElementsAre(5));
  records_.runners[0].shield_returns = 2;
  EXPECT_THAT(broken_promises(), IsEmpty());
}

TEST_F(Judge, AStepBeyondThePromisesExcusesStallsButNoWrongAnswer) {
  // One segment comes before the step, or nothing would test the fourth promise.
  audience::Spread& earlier = records_.audience.spreads[{"match", kNumber - 10}];
  earlier.sent = 12s;
  earlier.delay.add(400ms, 70);
  records_.packager->publications.push_back({0, kNumber - 10, 12'010ms, 12'020ms});
  run_.scenario.steps[0].beyond_promises = true;
  at(50).stalls = 1;
  EXPECT_THAT(broken_promises(), IsEmpty());
  at(40).bad_playlists = 1;
  at(56).stalls = 1;
  EXPECT_THAT(broken_promises(), ElementsAre(3, 5));
}

TEST_F(Judge, GivesNoWaitForStepsInWhichNoneWasMeasured) {
  for (audience::Figures& second : records_.audience.seconds) second.segment_wait = {};
  at(1).segment_wait.add(10ms, 100);
  const std::vector<Check> guards = report().guards;
  EXPECT_THAT(std::ranges::find(guards, "Segment wait", &Check::name)->measured,
              testing::Not(HasSubstr("worst step")));
}

TEST_F(Judge, TheWaitIsJudgedInsideEachStep) {
  at(35).segment_wait.add(600ms, 100);
  EXPECT_LT(report().figures["segment_wait_p999_ms"], 500);
  EXPECT_THAT(missed_guards(), ElementsAre("Segment wait"));
  EXPECT_THAT(broken_promises(), IsEmpty());
}

TEST_F(Judge, AReserveExplainsOnlyOtherChannelsRefusals) {
  const auto misses_it = [&] {
    return std::ranges::count(missed_guards(), "Places in use at the first refusal") > 0;
  };
  run_.cluster.settings[config::Role::kEdge]["max_viewers"] = std::int64_t{1000};
  run_.cluster.channels["match"]["reserve"] = std::string("100%");
  at(55).turned_away = 1;
  EXPECT_FALSE(misses_it());
  for (const auto trouble : {&audience::Figures::match_turned_away, &audience::Figures::stalls}) {
    at(55).*trouble = 1;
    EXPECT_TRUE(misses_it());
    at(55).*trouble = 0;
  }
}

TEST_F(Judge, ACrowdExcusesOnlyItsOwnSitesRefusals) {
  run_.scenario.steps.push_back(
      {.action = Action::kCrowd, .period = {50s, 60s}, .on = {Target::Kind::kSite}});
  at(55).turned_away = records_.audience.sites["site-0"].turned_away = 9;
  EXPECT_THAT(missed_guards(), IsEmpty());
  records_.audience.sites["elsewhere"].turned_away = 1;
  EXPECT_THAT(missed_guards(), ElementsAre("Viewers admitted"));
}

TEST_F(Judge, GivesACountWhereMoreWereRefusedThanCameOutsideACrowd) {
  run_.scenario.steps.push_back(
      {.action = Action::kCrowd, .period = {50s, 60s}, .on = {Target::Kind::kSite}});
  at(55).turned_away = records_.audience.sites["elsewhere"].turned_away = 1'000'000;
  EXPECT_THAT(missed_guards(), testing::Contains("Viewers admitted"));
  EXPECT_EQ(report().guards.at(0).measured, "1000000 were refused at routers or at sites with no crowd");
}

TEST_F(Judge, ACrowdExcusesTheRoutersRefusalsOnlyWhileItFillsTheFleet) {
  run_.scenario.steps.push_back(
      {.action = Action::kCrowd, .period = {50s, 60s}, .on = {Target::Kind::kSite}});
  run_.cluster.settings[config::Role::kEdge]["max_viewers"] = std::int64_t{1000};
  at(51).turned_away = records_.audience.sites[std::string(audience::kRouters)].turned_away = 9;
  EXPECT_THAT(missed_guards(), testing::Contains("Viewers admitted"));
  at(50).viewers = at(51).viewers = 1'000'000;
  EXPECT_THAT(missed_guards(), IsEmpty());
  at(57).refusals = 1;  // Those who left still have places.
  EXPECT_THAT(missed_guards(), IsEmpty());
  at(59).refusals = 1;  // The places are free again by then.
  EXPECT_THAT(missed_guards(), ElementsAre("Viewers admitted"));
  at(59).viewers = at(65).viewers = 1'000'000;
  EXPECT_THAT(missed_guards(), IsEmpty());
  at(65).turned_away = 1;  // The crowd has gone.
  EXPECT_THAT(missed_guards(), ElementsAre("Viewers admitted"));
}

TEST_F(Judge, ACrowdThatFitsExcusesNoRefusalByRouters) {
  run_.scenario.steps.push_back(
      {.action = Action::kCrowd, .period = {50s, 60s}, .on = {Target::Kind::kSite}});
  run_.cluster.settings[config::Role::kEdge]["max_viewers"] = std::int64_t{1000};
  const std::uint64_t percent = 10 * run_.cluster.with_role(config::Role::kEdge).size();
  at(50).viewers = at(51).viewers = 81 * percent;
  std::uint64_t& by_routers = records_.audience.sites[std::string(audience::kRouters)].turned_away;
  at(51).turned_away = by_routers = 3 * percent;
  EXPECT_THAT(missed_guards(), ElementsAre("Viewers admitted"));
  at(51).turned_away = by_routers = 5 * percent;
  EXPECT_THAT(missed_guards(), IsEmpty());
}

TEST_F(Judge, AnOriginThatIsNeverWholeAgainMissesItsGuard) {
  records_.runners[0].origins[0].seen_whole.pop_back();
  EXPECT_THAT(missed_guards(), ElementsAre("A returned origin has full copies"));
}

TEST_F(Judge, ALateAudienceGivesNoVerdictUnlessAnAnswerWasWrong) {
  at(10).lateness.add(5s);
  at(11).stalls = 1;
  EXPECT_EQ(report().outcome, Outcome::kVoid);
  at(12).wrong_segments = 1;
  EXPECT_EQ(report().outcome, Outcome::kBroken);
}

TEST_F(Judge, AFaultThatHitNoNodeGivesNoVerdict) {
  records_.runners[0].steps[0].nodes.clear();
  EXPECT_EQ(report().outcome, Outcome::kVoid);
}

TEST_F(Judge, AnAudienceWhoseClockIsBehindGivesNoVerdict) {
  spread().delay.add(-2s);
  EXPECT_EQ(report().outcome, Outcome::kVoid);
  EXPECT_THAT(report().summary, HasSubstr("clocks"));
}

TEST_F(Judge, WhatAnAudiencesClockMayHaveLostIsAddedToTheDelay) {
  spread().delay.add(3900ms);
  records_.clock = {.offset = 1h, .ahead = 200ms};
  EXPECT_THAT(broken_promises(), IsEmpty());
  records_.clock->behind = 200ms;
  EXPECT_THAT(broken_promises(), ElementsAre(4));
}

TEST_F(Judge, AClockThatJumpedGivesNoVerdict) {
  for (const ClockError error : {ClockError{.ahead = 1s}, ClockError{.behind = 1s}}) {
    records_.clock = error;
    EXPECT_EQ(report().outcome, Outcome::kVoid);
    EXPECT_THAT(report().summary, HasSubstr("jumped"));
  }
}

TEST_F(Judge, APowerCutCountsOnlyInMidStream) {
  run_.scenario.power_cut_after = 10s;
  records_.packager->cut_off = 6;
  EXPECT_EQ(report().outcome, Outcome::kVoid);
  records_.packager->acknowledged_before_cut = 30;
  EXPECT_EQ(report().outcome, Outcome::kHeld);
  records_.packager->cut_off = 0;
  EXPECT_EQ(report().outcome, Outcome::kVoid);
}

TEST_F(Judge, AnOriginWhoseFetchesWereNotCountedGivesNoVerdict) {
  OriginRecord& origin = records_.runners[0].origins[1];
  origin.fetches.clear();
  EXPECT_EQ(report().outcome, Outcome::kHeld);
  origin.fetches_by_second = {0, 6};
  EXPECT_EQ(report().outcome, Outcome::kVoid);
}

TEST_F(Judge, AMissingRecordGivesNoVerdict) {
  run_.results = "/nonexistent";
  EXPECT_THAT(judge(run_, gather(run_)).summary, HasSubstr("No verdict: 3 of the records are missing"));
}

TEST_F(Judge, TextCannotBreakOutOfThePage) {
  run_.scenario.title = "</script><b>";
  EXPECT_THAT(to_html(report()), testing::Not(HasSubstr("</script><b>")));
}

TEST_F(Judge, WithoutAVerdictNoPromiseIsCalledBroken) {
  records_.packager->lateness = 6s;
  at(35).stalls = 100;
  EXPECT_EQ(report().promises[4].state, Check::State::kUnjudged);
  EXPECT_THAT(report().promises[4].measured, HasSubstr("100"));
}

TEST_F(Judge, AStepIsDescribedAsItRan) {
  Step& step = run_.scenario.steps[0];
  step.text = "tidewave ceiling {site} 3M";
  step.beyond_promises = true;
  records_.runners[0].steps[0].nodes = {"edge-0"};
  EXPECT_EQ(report().steps[0].text,
            "tidewave ceiling site-0 3M (edge-0); beyond the promises, so stalls and delays are excused");
  run_.scenario.side_channels = 0;
  EXPECT_THAT(report().setting, HasSubstr("of 1 channel for"));
}

}  // namespace
}  // namespace tidewave::rehearse
