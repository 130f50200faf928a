// A source whose variants stop while its audio or subtitles go on.
#include <gmock/gmock.h>

#include "support/known_issue.h"
#include "support/scripted_runs.h"

namespace tidewave::ingest {
namespace {

using testing::ContainsRegex;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;

// The rendition that goes on, its lengths, and how long after the main the backup begins.
class StoppedVariants : public testing::TestWithParam<std::tuple<std::string, std::string, double>>,
                        public ScriptedRuns {
 protected:
  Script rest() const { return {std::get<0>(GetParam()), std::get<1>(GetParam())}; }
  static double offset() { return std::get<2>(GetParam()); }
  // Until the backup's video has gone on past the time when the main's was due, both may only be late.
  static Duration takeover() { return 8s + 2s + std::max(from_seconds(offset()), Duration(800ms)); }
  static std::string last_of_backup() { return fmt::format("backup.1:v:{:g}", offset() + 28); }
};

TEST_P(StoppedVariants, MakeTheMainGiveWayInTime) {
  play("main.1", 0, {rest(), {"v", "2*4"}});
  play("backup.1", offset(), {rest(), {"v", "2*15"}});
  wait(takeover() + 300ms);
  EXPECT_THAT(listing("v"), ContainsRegex("main.1:v:6 (gap )?\\| backup.1"));
  finish();
  EXPECT_THAT(listing("v"), ContainsRegex("^[^|]*\\|[^|]*$"));
  EXPECT_THAT(listing("v"), EndsWith(last_of_backup()));
}

TEST_P(StoppedVariants, MakeARestartGiveWay) {
  play("main.1", 0, {{rest().name, "2*3"}, {"v", "2*3"}});
  play("main.2", 6.2, {rest()});
  play("main.2", 6.2, {{rest().name, "2", 100}, {"v", "2", 100}});
  play("backup.1", offset(), {rest(), {"v", "2*15"}});
  wait(32s);
  EXPECT_THAT(listing("v"), EndsWith(last_of_backup()));
}

TEST_P(StoppedVariants, KeepABackupOffTheAirWhenTheMainIsLateOnce) {
  Script held = rest();
  held.held = {13.9, 17.5};
  play("main.1", 0, {held, {.name = "v", .lengths = "2*15", .held = held.held}});
  play("backup.1", offset(), {rest(), {"v", "2*3"}});
  finish();
  EXPECT_THAT(listing("v"), Not(HasSubstr("|")));
  EXPECT_THAT(listing("v"), EndsWith("main.1:v:28"));
}

TEST_P(StoppedVariants, KeepABackupFromHoldingOffTheEnd) {
  play("main.1", 0, {{rest().name, "2*6"}, {"v", "2*6"}});
  play("backup.1", offset() + 1, {rest(), {"v", "2*3"}});
  wait(12100ms);
  for (const std::string& name : {rest().name, std::string("v")})
    put(name + ".m3u8", "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-ENDLIST\n", 0, "@main.1");
  wait(4s);
  EXPECT_TRUE(event().ended);
  EXPECT_THAT(listed(0) + listed(1), Not(HasSubstr("backup")));
}

TEST_P(StoppedVariants, MakeTheMainGiveWayToABackupThatSendsNoMaster) {
  play("main.1", 0, {rest(), {"v", "2*4"}});
  master = "";
  play("backup.1", offset(), {rest(), {"v", "2*15"}});
  wait(takeover() + 300ms);
  EXPECT_THAT(listing("v"), ContainsRegex("main.1:v:6 (gap )?\\| backup.1"));
}

// As ffmpeg does.
TEST_P(StoppedVariants, MakeTheMainGiveWayThoughItsSoundIsAVariantToo) {
  master =
      "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"a\",URI=\"a.m3u8\"\n"
      "#EXT-X-STREAM-INF:BANDWIDTH=9,CODECS=\"avc1.64001f,mp4a.40.2\",AUDIO=\"a\"\nv.m3u8\n"
      "#EXT-X-STREAM-INF:BANDWIDTH=1,CODECS=\"mp4a.40.2\",AUDIO=\"a\"\na.m3u8\n";
  play("main.1", 0, {{"a", rest().lengths}, {"v", "2*4"}});
  play("backup.1", offset(), {{"a", rest().lengths}, {"v", "2*15"}});
  wait(takeover() + 300ms);
  EXPECT_THAT(listing("v"), ContainsRegex("main.1:v:6 (gap )?\\| backup.1"));
  finish();
  EXPECT_THAT(listing("v"), ContainsRegex("^[^|]*\\|[^|]*$"));
  EXPECT_THAT(listing("v"), EndsWith(last_of_backup()));
}

TEST_P(StoppedVariants, ChangeNothingIfTheyAreLateInBothSources) {
  for (const auto& [run, from] : {std::pair{"main.1", 0.0}, {"backup.1", offset()}})
    play(run, from,
         {{rest().name, "2*15"}, {.name = "v", .lengths = "2*15", .held = {from + 9.9, from + 15}}});
  wait(30100ms);
  EXPECT_THAT(listing("v"), ContainsRegex("^(main.1:v:[0-9]+ ?){15}$"));
}

class OnlySound : public testing::Test, public ScriptedRuns {
 protected:
  static constexpr std::string_view kSound = "#EXT-X-STREAM-INF:BANDWIDTH=1,CODECS=\"mp4a.40.2\"\na.m3u8\n";
};

TEST_F(OnlySound, IsNotJudgedByAPlaylistThatItsMasterDoesNotName) {
  master = fmt::format("#EXTM3U\n{}", kSound);
  play("main.1", 0, {{"a", "2*8"}, {"v", "2*2"}});
  play("backup.1", 0.5, {{"a", "2*15"}, {"v", "2*4"}});
  finish();
  EXPECT_THAT(listing("a"), ContainsRegex("^[^|]*main.1:a:14 \\|[^|]*backup.1:a:28.5$"));
}

TEST_F(OnlySound, GivesWayIfOnlyItsSubtitlesGoOn) {
  master = fmt::format("#EXTM3U\n#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID=\"s\",NAME=\"s\",URI=\"s.m3u8\"\n{}",
                       kSound);
  play("main.1", 0, {{"a", "2*4"}, {"s", "2*15"}});
  play("backup.1", 0.5, {{"a", "2*15"}, {"s", "2*15"}});
  finish();
  EXPECT_THAT(listing("a"), EndsWith("backup.1:a:28.5"));
}

TEST_F(OnlySound, TakesOverFromAMainThatHasLongHadNoPicturesEither) {
  play("main.1", 0, {{"a", "2*8"}, {"v", "2*3"}});
  play("backup.1", 0.5, {{"a", "2*15"}, {"v", "2*3"}});
  finish();
  EXPECT_THAT(listing("a"), EndsWith("backup.1:a:28.5"));
}

TEST_F(OnlySound, StandsByThoughItIsAVariantToo) {
  master = fmt::format("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=9,RESOLUTION=64x36\nv.m3u8\n{}", kSound);
  play("main.1", 0,
       {{.name = "a", .lengths = "2*15", .held = {15.9, 19.5}},
        {.name = "v", .lengths = "2*15", .held = {15.9, 19.5}}});
  play("backup.1", 0.5, {{"a", "2*15"}});
  finish();
  EXPECT_THAT(listing("v"), ContainsRegex("^(main.1:v:[0-9]+ ?){15}$"));
}

class LateOrStopped : public testing::Test, public ScriptedRuns {};

TEST_F(LateOrStopped, ABackupThatIsAheadAndLateWithTheMainChangesNothing) {
  play("main.1", 0, {{"a", "2*15"}, {.name = "v", .lengths = "2*15", .held = {9.9, 15.7}}});
  play("backup.1", 0.2, {{"a", "2*15"}, {.name = "v", .lengths = "2*15", .held = {10.1, 15}}});
  wait(30100ms);
  EXPECT_THAT(listing("v"), ContainsRegex("^(main.1:v:[0-9]+ ?){15}$"));
}

TEST_F(LateOrStopped, ABackupThatIsASegmentBehindAndLateWithTheMainChangesNothing) {
  for (const auto& [run, from] : {std::pair{"main.1", 0.0}, {"backup.1", 2.3}})
    play(run, from, {{"a", "2*15"}, {.name = "v", .lengths = "2*15", .held = {from + 9.9, from + 15}}});
  wait(30100ms);
  EXPECT_KNOWN_ISSUE("video-late-or-stopped", listing("v"), ContainsRegex("^(main.1:v:[0-9]+ ?){15}$"),
                     ContainsRegex("^[^|]*main.1:v:6 gap \\|( backup.1:v:[0-9.]+){10}$"));
}

// Until the takeover, this sends the same as the broadcast above.
TEST_F(LateOrStopped, ABackupThatIsASegmentBehindTakesOverFromVideoThatHasStopped) {
  play("main.1", 0, {{"a", "2*15"}, {"v", "2*4"}});
  play("backup.1", 2.3, {{"a", "2*15"}, {"v", "2*15"}});
  wait(8s + 2s + 800ms + 300ms);
  EXPECT_THAT(listing("v"), ContainsRegex("main.1:v:6 (gap )?\\| backup.1"));
}

TEST_F(LateOrStopped, ABackupThatHasTakenOverSoKeepsTheAirAndLosesNothing) {
  for (const auto& [run, from] : {std::pair{"main.1", 0.0}, {"backup.1", 2.3}})
    play(run, from, {{"a", "2*15"}, {.name = "v", .lengths = "2*15", .held = {from + 9.9, from + 15}}});
  finish();
  EXPECT_THAT(listing("v"), ContainsRegex("^[^|]*main.1:v:6 (gap )?\\|( backup.1:v:[0-9.]+){12}$"));
}

TEST_F(LateOrStopped, ALongGopChangesNothingIfTheBackupIsAheadAndSoundIsCutOtherwise) {
  play("main.1", 4.3, {{"a", "1.5*28"}, {"v", "2*10 8 2*7"}});
  play("backup.1", 8, {{"a", "1.5*24"}, {"v", "2*6 8 2*7"}});
  finish();
  EXPECT_THAT(listing("v"), ContainsRegex("^(main.1:v:[0-9.]+ ?){18}$"));
}

TEST_F(LateOrStopped, ABackupThatWasLateItselfStillTakesOverFromVideoThatHasStopped) {
  play("main.1", 0, {{"a", "2*15"}, {"v", "2*4"}});
  play("backup.1", 0.2, {{"a", "2*15"}, {.name = "v", .lengths = "2*15", .held = {10.1, 15}}});
  wait(15s + 2500ms);
  EXPECT_THAT(listing("v"), ContainsRegex("main.1:v:6 (gap )*\\| backup.1:v:8.2 "));
}

TEST_F(LateOrStopped, ABackupThatWasLateBeforeTakesOverAsSoonAsAnyOther) {
  play("main.1", 0, {{"a", "2*15"}, {"v", "2*8"}});
  play("backup.1", 0.2, {{"a", "2*15"}, {.name = "v", .lengths = "2*15", .held = {10.1, 15}}});
  wait(16s + 2s + 800ms + 300ms);
  EXPECT_THAT(listing("v"), ContainsRegex("main.1:v:14 (gap )?\\| backup.1"));
}

TEST_F(LateOrStopped, ABackupThatLagsTakesOverAsSoonAsAnyOther) {
  play("main.1", 0, {{"a", "2*15"}, {"v", "2*4"}});
  play("backup.1", 1.6, {{"a", "2*15"}, {"v", "2*15"}});
  wait(8s + 2s + 800ms + 300ms);
  EXPECT_KNOWN_ISSUE("video-late-or-stopped", listing("v"), ContainsRegex("main.1:v:6 (gap )?\\| backup.1"),
                     EndsWith("main.1:v:6"));
}

// Until the backup's next video is due, this sends the same as the broadcast above.
TEST_F(LateOrStopped, ABackupThatLagsAndIsLateWithTheMainChangesNothing) {
  for (const auto& [run, from] : {std::pair{"main.1", 0.0}, {"backup.1", 1.6}})
    play(run, from, {{"a", "2*15"}, {.name = "v", .lengths = "2*15", .held = {from + 9.9, from + 15}}});
  wait(30100ms);
  EXPECT_THAT(listing("v"), ContainsRegex("^(main.1:v:[0-9]+ ?){15}$"));
}

INSTANTIATE_TEST_SUITE_P(, StoppedVariants,
                         testing::Combine(testing::Values("a", "s"), testing::Values("2*15", "1.5*20"),
                                          testing::Values(0.2, 0.9, 1.6)));

}  // namespace
}  // namespace tidewave::ingest
