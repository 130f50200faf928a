// A source whose variants stop while its audio or subtitles go on.
#include <gmock/gmock.h>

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

INSTANTIATE_TEST_SUITE_P(, StoppedVariants,
                         testing::Combine(testing::Values("a", "s"), testing::Values("2*15", "1.5*20"),
                                          testing::Values(0.2, 0.9, 1.6)));

}  // namespace
}  // namespace tidewave::ingest
