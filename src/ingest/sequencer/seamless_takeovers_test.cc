// Takeovers at which both encoders have sent everything, so that viewers must lose nothing.
#include <gmock/gmock.h>

#include "support/known_issue.h"
#include "support/scripted_runs.h"

namespace tidewave::ingest {
namespace {

using testing::HasSubstr;
using testing::Not;

class LockedTakeovers : public testing::Test, public ScriptedRuns {
 protected:
  LockedTakeovers() {
    settings.defaults.locked_encoders = true;
    reconfigure();
    has_media = true;
  }
};

TEST_F(LockedTakeovers, GoOnAtTheSameFrameAfterAHole) {
  is_locked = true;
  has_dates = false;
  for (const int hole : {4, 8, 30}) {
    for (const int after : {0, 1, 3}) {
      channel = fmt::format("hole{}-{}", hole, after);
      play("main.1", 0, {{.name = "v", .lengths = fmt::format("2*{}", 4 + after), .hole = {4, hole}}});
      play("backup.1", 0, {{.name = "v", .lengths = "2*12", .delay = 0.3, .hole = {4, hole}}});
      finish();
      EXPECT_THAT(listing("v"), HasSubstr(fmt::format("| backup.1:v:{} ", 8 + hole + 2 * after))) << channel;
      EXPECT_EQ(entries("v").size(), 12U) << listing("v");
    }
  }
}

TEST_F(LockedTakeovers, RepeatNothingIfOnlyTheBackupHasLostThatTime) {
  is_locked = true;
  has_dates = false;
  play("main.1", 0, {{"v", "2*6"}});
  play("backup.1", 0, {{.name = "v", .lengths = "2*8", .delay = 0.3, .hole = {4, 6}}});
  finish();
  EXPECT_THAT(listing("v"), HasSubstr("main.1:v:10 | backup.1:v:14 "));
}

TEST_F(LockedTakeovers, GoBeforeARestartOnlyIfThatSkipsWhatTheBackupHas) {
  is_locked = true;
  for (const auto& [restart, backups, sequel] : {std::tuple(12, 12, "backup.1:v:10 backup.1:v:12 "),
                                                 {10, 12, "main.2:v:10 main.2:v:12 "},
                                                 {12, 5, "main.2:v:12 main.2:v:14 "}}) {
    channel = fmt::format("restart{}-{}", restart, backups);
    settings.defaults.sources = {"main", "backup"};
    reconfigure();
    play("main.1", 0, {{.name = "v", .lengths = "2*5", .delay = 1.5}});
    play("backup.1", 0, {{.name = "v", .lengths = fmt::format("2*{}", backups), .delay = 1.6}});
    play("main.2", restart, {{"v", "2*6"}});
    finish();
    EXPECT_THAT(listing("v"), HasSubstr(fmt::format("main.1:v:8 | {}", sequel))) << channel;
  }
}

// As ffmpeg's do, the timestamps of each begin at its start.
TEST_F(LockedTakeovers, GoByDatesIfTheEncodersBeganAtDifferentTimes) {
  for (const auto& [main, backup] : {std::pair{0, 10}, {10, 0}, {0, 70}}) {
    channel = fmt::format("from{}-{}", main, backup);
    settings.defaults.sources = {"main", "backup"};
    reconfigure();
    play("main.1", main, {{"v", fmt::format("2*{}", (80 - main) / 2)}});
    play("backup.1", backup,
         {{.name = "v", .lengths = fmt::format("2*{}", (100 - backup) / 2), .delay = 0.3}});
    finish();
    EXPECT_THAT(listing("v"), HasSubstr("main.1:v:78 | backup.1:v:80 ")) << channel;
    EXPECT_EQ(entries("v").size(), 50U) << listing("v");
  }
}

TEST_F(LockedTakeovers, GoByTimestampsIfEachEncoderDatesThemByItsOwnClock) {
  is_locked = true;
  for (const auto& [began, error] : {std::pair{0, 3.3}, {0, -5.0}, {4, 6.0}, {4, -2.0}}) {
    channel = fmt::format("case{}", world.elapsed() / 1s);
    clock_error = 0;
    play("main.1", 0, {{"v", "2*10"}});
    clock_error = error;
    play("backup.1", began, {{.name = "v", .lengths = "2*16", .delay = 0.3}});
    finish();
    EXPECT_THAT(listing("v"), HasSubstr("main.1:v:18 | backup.1:v:20 ")) << began << ' ' << error;
  }
}

// Both clocks then fit the cuts.
TEST_F(LockedTakeovers, GoByTimestampsIfTheDatesAreWholeSegmentsApart) {
  is_locked = true;
  for (const int error : {2, -2, 4, -4, 30}) {
    for (const double delay : {0.0, 0.3}) {
      channel = fmt::format("case{}", world.elapsed() / 1s);
      clock_error = 0;
      play("main.1", 0, {{"v", "2*20"}});
      clock_error = error;
      play("backup.1", 0, {{.name = "v", .lengths = "2*26", .delay = delay}});
      finish();
      EXPECT_THAT(listing("v"), HasSubstr("main.1:v:38 | backup.1:v:40 ")) << error << ' ' << delay;
    }
  }
}

// Its timestamps, dates and arrivals are those of an ffmpeg that began a segment later, and does not lag.
TEST_F(LockedTakeovers, GoByDatesIfTheBackupDatesItsFramesAsLateAsItSendsThem) {
  is_locked = true;
  play("main.1", 0, {{"v", "2*10"}});
  clock_error = 2;
  play("backup.1", 0, {{.name = "v", .lengths = "2*16", .delay = 2}});
  finish();
  EXPECT_KNOWN_ISSUE("locked-by-two-clocks", listing("v"), HasSubstr("main.1:v:18 | backup.1:v:20 "),
                     HasSubstr("main.1:v:18 | backup.1:v:18 "));
}

class LatePictures : public testing::Test, public ScriptedRuns {};

TEST_F(LatePictures, AreAwaitedAtATakeoverIfTheirSenderHasMore) {
  play("main.1", 0,
       {{.name = "a", .lengths = "2*5", .has_more = true},
        {.name = "v", .lengths = "2*5", .held = {9.9, 11.5}, .has_more = true}});
  play("backup.1", 0.6, {{"a", "2*10"}, {"v", "2*10"}});
  finish();
  EXPECT_THAT(listing("v"), testing::AllOf(HasSubstr("main.1:v:8 | backup.1"), Not(HasSubstr("gap"))));
}

TEST_F(LatePictures, AreNotAwaitedIfTheEncoderDiedBeforeItHadMadeThem) {
  play("main.1", 0,
       {{.name = "a", .lengths = "1.3 2*4", .has_more = true},
        {.name = "v", .lengths = "2*4", .has_more = true}});
  play("backup.1", 0.6, {{"a", "2*10"}, {"v", "2*10"}});
  wait(8s + 2800ms + 100ms);
  EXPECT_THAT(listing("v"), HasSubstr("| backup.1"));
}

}  // namespace
}  // namespace tidewave::ingest
