// Pairs of broadcasts that send the same until a decision is due, and need opposite ones. Each pair is the
// proof of a limit in journal/ingest-placement.md.
#include <gmock/gmock.h>

#include "support/known_issue.h"
#include "support/scripted_runs.h"

namespace tidewave::ingest {
namespace {

using testing::Contains;
using testing::HasSubstr;

class PlacementTwins : public testing::Test, public ScriptedRuns {};

TEST_F(PlacementTwins, ASourceThatLeavesTheAirMayOrMayNotCutItsAudioShort) {
  // Its video ends at 16 s, and the backup's is published then. The backup's audio must follow within 1 s.
  const auto audio_at_deadline = [&](const std::string& lengths) {
    play("main.1", 0, {{"v", "2*10"}, {.name = "a", .lengths = lengths, .held = {15.5, 17.3}}});
    play("backup.1", 1.15, {{"v", "2*10"}, {"a", "2*10"}});
    wait(15050ms);
    EXPECT_TRUE(command({"switch", {{"channel", channel}, {"source", "backup"}}}));
    wait(1950ms);
    EXPECT_THAT(listing("v"), HasSubstr("main.1:v:14 | backup.1"));
    std::string audio = listing("a");
    finish();
    return audio;
  };
  EXPECT_THAT(audio_at_deadline("3*7"), HasSubstr("main.1:a:12 | backup.1:a:13.15"));
  channel = "twin";
  EXPECT_KNOWN_ISSUE("late-or-gone", audio_at_deadline("3*5 1 3"), HasSubstr("main.1:a:15"),
                     HasSubstr("main.1:a:12 | backup.1:a:13.15"));
}

TEST_F(PlacementTwins, SilentAudioMayBeDeadOrInALongSegment) {
  const auto audio_after = [&](double from, double seconds) {
    play("main.1", 0, {{"v", "2*12"}, {"a", "2*2"}});
    master = "";
    play("main.1", 0, {{.name = "a", .lengths = fmt::format("{} 2*2", seconds), .from = from, .first = 2}});
    master.reset();
    wait(13900ms);
    // Players do not go on with video that has neither audio nor a gap.
    EXPECT_GE(event().tracks.at(0)->next, 4);
    EXPECT_GE(event().tracks.at(1)->next, 4);
    finish();
    return listing("a");
  };
  EXPECT_THAT(audio_after(16, 2), HasSubstr("gap main.1:a:16"));
  channel = "twin";
  EXPECT_KNOWN_ISSUE("late-or-gone", audio_after(4, 10), HasSubstr("main.1:a:4"),
                     HasSubstr("gap main.1:a:14"));
  EXPECT_THAT(refusals, Contains(HasSubstr("a_2.ts came too late")));
}

TEST_F(PlacementTwins, ABackupThatIsSilentAtAnEndMayBeDeadOrHeldUp) {
  const Encoder main{.rig = this, .label = "@main.1"};
  const Encoder backup{.rig = this, .content = "w", .label = "@backup.1"};
  broadcast({main, backup}, 0, 3);
  broadcast({main}, 3, 5);
  main.end(4);
  wait(4s);
  // This is all that a dead backup sends.
  EXPECT_TRUE(event().ended);
  EXPECT_KNOWN_ISSUE("late-or-gone", backup.push(3), 200, 409);
}

TEST_F(PlacementTwins, ARunThatHasRestartedMayHaveDiedBeforeItsLastSegmentOrHaveSentIt) {
  const Encoder first{.rig = this, .content = "a", .label = "@main.1"};
  broadcast({first}, 0, 3);
  // The restart's segment must be published within 1 s. This is all that a run sends which died after 2.
  wait(3s);
  EXPECT_EQ(first.as("@main.2").holding("b").push(0), 200);
  EXPECT_EQ(listed(0), "a0 a1 a2 | b0");
  EXPECT_KNOWN_ISSUE("late-or-gone", first.push(3), 200, 409);
}

TEST_F(PlacementTwins, VideoThatIsMissingBesideItsSoundMayBeDeadOrHeldUp) {
  // The backup must be on air 2.8 s after the main's last pictures, which came at 8 s.
  const auto video_at_deadline = [&](const std::string& lengths) {
    play("main.1", 0, {{"a", "2*5"}, {.name = "v", .lengths = lengths, .held = {9.9, 11.5}}});
    play("backup.1", 0.6, {{"a", "2*10"}, {"v", "2*10"}});
    wait(8s + 2800ms + 100ms);
    EXPECT_THAT(listing("v"), HasSubstr("| backup.1"));
    finish();
    return listing("v");
  };
  EXPECT_THAT(video_at_deadline("2*4"), HasSubstr("main.1:v:6 gap | backup.1"));
  channel = "twin";
  EXPECT_KNOWN_ISSUE("late-or-gone", video_at_deadline("2*5"), HasSubstr("main.1:v:8"),
                     HasSubstr("main.1:v:6 gap | backup.1"));
}

TEST_F(PlacementTwins, AMainBesideABackupWithoutPicturesMayBeDeadOrHeldUp) {
  const auto sound_after = [&](const std::string& lengths) {
    play("main.1", 0,
         {{.name = "a", .lengths = lengths, .held = {9.9, 20}},
          {.name = "v", .lengths = lengths, .held = {9.9, 20}}});
    play("backup.1", 0.6, {{"a", "2*9"}});
    finish();
    return listing("a");
  };
  // A takeover by sound alone would have cost these pictures.
  EXPECT_THAT(sound_after("2*12"), testing::Not(HasSubstr("backup")));
  EXPECT_EQ(entries("v").size(), 12);
  channel = "twin";
  EXPECT_KNOWN_ISSUE("late-or-gone", sound_after("2*4"), HasSubstr("backup"),
                     testing::EndsWith("main.1:a:6"));
}

// Its only segment, of half a second, comes at 9 s. An ad has begun at 8 s.
TEST_F(PlacementTwins, AudioWithNoClockMayJoinJustBeforeOrJustAfterATag) {
  has_dates = false;
  const auto first_period = [&](double from) {
    play("main.1", 0,
         {{"v", "2*4 |2*3"},
          {.name = "a", .lengths = "0.5", .from = from, .first = 50, .delay = 8.5 - from, .target = 6}});
    wait(17s);
    return entries("a").at(0).period;
  };
  EXPECT_EQ(first_period(8.5), 1);
  channel = "twin";
  EXPECT_KNOWN_ISSUE("unreadable-media", first_period(7.5), 0U, 1U);
}

}  // namespace
}  // namespace tidewave::ingest
