// Renditions that come long before or after the others, just as something else changes.
#include <gmock/gmock.h>

#include "support/scripted_runs.h"

namespace tidewave::ingest {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

class OutOfStep : public testing::Test, public ScriptedRuns {
 protected:
  OutOfStep() { has_dates = false; }

  std::size_t events() const { return state().channel(channel)->events.size(); }
  Number first_number_of_joiner() const { return event().tracks.at(1)->first; }
};

TEST_F(OutOfStep, AHeldTagIsNoRestartIfTheSourceNumbersItsStarts) {
  play("main.1", 0, {{"v1", "2*2"}, {"v2", "2*2"}});
  play("main.2", 6, {{"v1", "2*3 |2"}, {.name = "v2", .lengths = "2*3 |2", .held = {13.9, 17}}});
  finish();
  EXPECT_THAT(listing("v2"), EndsWith("main.2:v2:10 | main.2:v2:12"));
}

TEST_F(OutOfStep, AHeldTagIsNoRestartIfAnotherVariantGoesOnWithoutOne) {
  play("main.1", 0,
       {{.name = "v1", .lengths = "2*3 |2*3", .held = {11, 14}},
        {.name = "v2", .lengths = "2*3 |2", .held = {7.9, 13}}});
  finish();
  EXPECT_THAT(listing("v1"), EndsWith("v1:4 | main.1:v1:6 main.1:v1:8 main.1:v1:10"));
  EXPECT_EQ(entries("v2").back().period, 1);
}

TEST_F(OutOfStep, EqualNumbersDoNotPlaceAJoinerWhoseSegmentHasAnotherLength) {
  play("main.1", 0, {{"v", "1*4 2*3 1.5 2*6"}, {.name = "a", .lengths = "2*4", .from = 14, .first = 7}});
  finish();
  EXPECT_NEAR(to_seconds(event().tracks.at(1)->newest().placement.start), 20, 0.1);
}

TEST_F(OutOfStep, AnEndByALaterStartIsNotBlamedOnAnotherEncoder) {
  const Encoder first{.rig = this, .label = "@main.1"};
  const Encoder second{.rig = this, .content = "w", .label = "@main.2"};
  broadcast({first}, 0, 1);
  broadcast({second}, 0, 1);
  second.end(0);
  wait(10s);
  EXPECT_THAT(std::string(await(first.start_push(1)).body.view()), HasSubstr("another run's end marker"));
}

TEST_F(OutOfStep, AHeldPlaylistThatNoMasterNamesDoesNotEndTheEvent) {
  master = "";
  play("main.1", 0, {{"a", "2"}, {.name = "v", .lengths = "2", .held = {0, 17}}});
  finish();
  EXPECT_EQ(events(), 1);
  EXPECT_FALSE(event().ended);
}

TEST_F(OutOfStep, AFirstPlaylistIsNotPutBeyondWhatTheOthersHaveBrought) {
  play("main.1", 0, {{"v", "2"}, {.name = "a", .lengths = "2", .held = {0, 17}}});
  finish();
  EXPECT_EQ(first_number_of_joiner(), 0);
}

TEST_F(OutOfStep, AFirstPlaylistWithABacklogBeganWithTheOthers) {
  play("main.1", 0, {{"v1", "2*10"}, {.name = "v2", .lengths = "2*10", .held = {0, 14.5}}});
  finish();
  EXPECT_EQ(first_number_of_joiner(), 0);
  EXPECT_EQ(entries("v2").size(), 10);
}

TEST_F(OutOfStep, AFirstPlaylistThatComesAfterTheEndBeginsNoEvent) {
  const Encoder prompt{.rig = this, .label = "@main.1"};
  broadcast({prompt}, 0, 8);
  prompt.end(7);
  wait(5s);
  EXPECT_EQ((Encoder{.rig = this, .name = "w", .label = "@main.1"}.push(0)), 409);
  EXPECT_EQ(events(), 1);
}

TEST_F(OutOfStep, AJoinerWaitsUntilTheOthersHaveShownWhichPeriodItIsIn) {
  play("main.1", 0, {{"v", "6 |6 6"}, {.name = "a", .lengths = "1*10", .from = 8, .first = 8}});
  finish();
  EXPECT_EQ(entries("a").front().period, 1);
  EXPECT_EQ(entries("a").size(), 10);
}

TEST_F(OutOfStep, AJoinerAndVideoThatHasLostItsTimeDoNotWaitForEachOther) {
  play("main.1", 0,
       {{.name = "v", .lengths = "2*10", .lost = {2, 3}},
        {.name = "a", .lengths = "2*7", .from = 6, .first = 3}});
  wait(15500ms);
  EXPECT_THAT(listing("v"), EndsWith("main.1:v:8 main.1:v:10 main.1:v:12"));
}

TEST_F(OutOfStep, AQuickJoinersTagDoesNotComeEarlyForTheOthers) {
  play("main.1", 0,
       {{.name = "v", .lengths = "1*8 |1*4", .delay = 1.1},
        {.name = "a", .lengths = "1*4 |1*4", .from = 4, .first = 4}});
  finish();
  EXPECT_THAT(listing("v"), HasSubstr("main.1:v:6 main.1:v:7 | main.1:v:8 main.1:v:9"));
}

TEST_F(OutOfStep, AHeldTagOfAudioThatIsInDoubtGivesTheVideoNoGap) {
  play("main.1", 0,
       {{.name = "v", .lengths = "2*3 |2*3", .held = {7.9, 11.3}},
        {.name = "a", .lengths = "2*3 |2", .delay = 1.7, .held = {7.9, 11.2}}});
  finish();
  EXPECT_THAT(listing("v"), HasSubstr("main.1:v:4 | main.1:v:6"));
}

TEST_F(OutOfStep, SubtitlesWithNoClockThatJoinAtATagAddNoDiscontinuity) {
  play("main.1", 0,
       {{"v", "4*3 |4*3"}, {.name = "s", .lengths = "|2*6", .from = 12, .first = 60, .delay = 1.3}});
  finish();
  EXPECT_THAT(listing("v"), EndsWith("main.1:v:8 | main.1:v:12 main.1:v:16 main.1:v:20"));
  EXPECT_EQ(entries("s").front().period, 1);
}

TEST_F(OutOfStep, TimestampsPlaceAVariantThatJoinsAtATag) {
  has_media = true;
  timestamp_reset = 14;
  for (const double delay : {0.0, 0.7, 2.5}) {
    channel += "x";
    play("main.1", 0,
         {{.name = "v1", .lengths = "2*7 |2*3", .delay = 1.3},
          {.name = "v2", .lengths = "|2*3", .from = 14, .delay = delay}});
    finish();
    EXPECT_EQ(listing("v2"), "main.1:v2:14 main.1:v2:16 main.1:v2:18") << delay;
    EXPECT_THAT(listing("v1"), EndsWith("v1:10 main.1:v1:12 | main.1:v1:14 main.1:v1:16 main.1:v1:18"))
        << delay;
    EXPECT_EQ(first_number_of_joiner(), 7) << delay;
  }
}

TEST_F(OutOfStep, ALateSegmentThatOverlapsAGapDoesNotShiftTheRest) {
  play("main.1", 0, {{"v", "3*6"}, {.name = "a", .lengths = "2 1 1.5 1 2*6", .held = {2.5, 10.5}}});
  finish();
  EXPECT_EQ(entries("a").back().text, "main.1:a:15.5");
  EXPECT_NEAR(entries("a").back().start, 15.5, 0.01);
}

TEST_F(OutOfStep, AJoinerThatWaitsForALostSegmentIsListedBeforeARestart) {
  play("main.1", 0, {{"v1", "2*2"}, {.name = "v2", .lengths = "2*2", .lost = {0}}});
  play("main.2", 4.1, {{"v1", "2*2"}, {"v2", "2*2"}});
  finish();
  EXPECT_EQ(listing("v2"), "main.1:v2:2 | main.2:v2:4.1 main.2:v2:6.1");
}

TEST_F(OutOfStep, AudioThatWaitsBehindALostSegmentIsListedBeforeARestart) {
  play("main.1", 0, {{"v", "2*2"}, {.name = "a", .lengths = "2*4", .lost = {2}}});
  play("main.2", 8.1, {{"v", "2*2"}, {"a", "2*2"}});
  finish();
  EXPECT_THAT(listing("a"), EndsWith("main.1:a:6 | main.2:a:8.1 main.2:a:10.1"));
}

}  // namespace
}  // namespace tidewave::ingest
