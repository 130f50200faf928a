// Subtitles come when their cues do, which may be long before or after the video of their time.
#include <gmock/gmock.h>

#include "support/scripted_runs.h"

namespace tidewave::ingest {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class UnpacedSubtitles : public testing::Test, public ScriptedRuns {
 protected:
  // A minute of them, in the run's first seconds.
  void send_all_at_once(const std::map<int, std::string>& tags = {}) {
    wait(2100ms);
    std::string playlist = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n";
    for (int number = 0; number < 30; ++number) {
      const std::string file = fmt::format("s{}.vtt", number);
      if (tags.contains(number)) playlist += tags.at(number);
      put(file, file, 0, "@main.1");
      ASSERT_EQ(put("s.m3u8", playlist += "#EXTINF:2,\n" + file + "\n", 0, "@main.1"), 200);
    }
  }
};

TEST_F(UnpacedSubtitles, ThatAreFarAheadCostTheOthersNothing) {
  has_dates = false;
  play("main.1", 0, {{"v", "2*35"}, {"a", "2*35"}});
  send_all_at_once();
  finish();
  EXPECT_THAT(listing("v") + listing("a"), Not(HasSubstr("gap")));
  EXPECT_THAT(refusals, IsEmpty());
}

TEST_F(UnpacedSubtitles, WhoseDiscontinuityIsFarAheadCostTheOthersNothing) {
  has_dates = false;
  play("main.1", 0, {{"v", "2*25 |2*10"}, {"a", "2*25 |2*10"}});
  send_all_at_once({{25, "#EXT-X-DISCONTINUITY\n"}});
  finish();
  EXPECT_THAT(listing("v") + listing("a"), Not(HasSubstr("gap")));
  EXPECT_EQ(entries("v").back().period, 1);
}

TEST_F(UnpacedSubtitles, ThatAreFarAheadAddNoGapsToARestart) {
  has_dates = false;
  play("main.1", 0, {{"v", "2*3"}});
  play("main.2", 7, {{"v", "2*3"}});
  send_all_at_once();
  finish();
  EXPECT_THAT(listing("v"), HasSubstr("main.1:v:4 | main.2:v:7"));
}

// Shaka Packager writes the empty segments of a time with no cues only when the next cue comes.
TEST_F(UnpacedSubtitles, ThatComeInABacklogKeepTheirTime) {
  has_dates = false;
  for (const double from : {0.0, 9.0}) {
    channel = fmt::format("from{}", from);
    play("main.1", 0, {{"v", "2*50"}, {.name = "s", .lengths = "2*50", .held = {from, 51}}});
    finish();
    EXPECT_THAT(listing("v"), Not(HasSubstr("gap")));
    EXPECT_THAT(listing("s"), EndsWith("main.1:s:98"));
    for (const auto& track : event().tracks) EXPECT_EQ(track->newest().placement.start, 98s) << channel;
  }
}

}  // namespace
}  // namespace tidewave::ingest
