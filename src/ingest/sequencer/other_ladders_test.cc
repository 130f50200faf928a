// Players read a master once, so they must get a whole one, and be served when a later run has another.
#include <gmock/gmock.h>

#include "support/known_issue.h"
#include "support/scripted_runs.h"

namespace tidewave::ingest {
namespace {

using testing::HasSubstr;
using testing::Not;

class OtherLadder : public testing::Test, public ScriptedRuns {
 protected:
  std::size_t events() const { return state().channel(channel)->events.size(); }
};

TEST_F(OtherLadder, StandsInForAVariantThatItDrops) {
  play("main.1", 0, {{"v1", "2*3"}, {"v2", "2*3"}, {"v3", "2*3"}});
  play("main.2", 7, {{"v1", "2*40"}, {"v2", "2*40"}});
  play("backup.1", 87, {{"v1", "2*10"}});
  finish();
  EXPECT_EQ(events(), 1);
  EXPECT_THAT(listing("v3"),
              testing::AllOf(HasSubstr("main.1:v3:4 | main.2:v2:7"), HasSubstr("main.2:v2:85 |"),
                             HasSubstr("backup.1:v1:101"), Not(HasSubstr("gap"))));
}

TEST_F(OtherLadder, StandsInForVariantsThatItRenames) {
  play("main.1", 0, {{"v1", "2*3"}, {"v2", "2*3"}});
  play("main.2", 7, {{"vlow", "2*15"}, {"vhigh", "2*15"}});
  finish();
  EXPECT_THAT(listing("v1"), HasSubstr("main.1:v1:4 | main.2:vlow:7 main.2:vlow:9"));
  EXPECT_THAT(listing("v2"), testing::AllOf(HasSubstr("main.2:vhigh:31"), Not(HasSubstr("gap"))));
}

TEST_F(OtherLadder, ThatLeavesSessionsNoSoundBeginsAnEvent) {
  play("main.1", 0, {{"v", "2*3"}, {"a", "2*3"}});
  play("main.2", 7, {{"v", "2*15"}, {"audio", "2*15"}});
  finish();
  EXPECT_EQ(events(), 2);
  EXPECT_THAT(listing("v") + listing("audio"), Not(HasSubstr("gap")));
  ASSERT_TRUE(event().master);
  EXPECT_THAT(refusals, testing::IsEmpty());
}

TEST_F(OtherLadder, ThatDropsALanguageOrSubtitlesKeepsTheEvent) {
  play("main.1", 0, {{"v", "2*3"}, {"a1", "2*3"}, {"a2", "2*3"}, {"s", "2*3"}});
  play("main.2", 7, {{"v", "2*15"}, {"a1", "2*15"}});
  finish();
  EXPECT_EQ(events(), 1);
  // Nothing shows that bytes which cannot be read are the same kind of audio.
  EXPECT_KNOWN_ISSUE("dropped-rendition", listing("a2"), Not(HasSubstr("gap")),
                     HasSubstr("main.1:a2:4 | gap"));
}

TEST_F(OtherLadder, ThatDropsALanguageGivesItsListenersAnother) {
  has_media = true;
  for (const std::string next : {"main.2", "backup.1"}) {
    channel = next.substr(0, 4);
    play("main.1", 0, {{"v", "2*3"}, {"a1", "2*3"}, {"a2", "2*3"}});
    play(next, 7, {{"v", "2*15"}, {"a1", "2*15"}});
    finish();
    EXPECT_EQ(events(), 1);
    EXPECT_THAT(listing("a2"), testing::AllOf(HasSubstr("main.1:a2:4 | " + next + ":a1:7"),
                                              HasSubstr(next + ":a1:31"), Not(HasSubstr("gap"))));
  }
}

TEST_F(OtherLadder, OfShakaPackagerDropsNoLanguageThatMayOnlyBeLate) {
  has_media = true;
  for (const int late : {8, 60}) {
    channel = fmt::format("by{}", late);
    master.reset();
    play("main.1", 0, {{"v", "2*3"}, {"a1", "2*3"}, {"a2", "2*3"}});
    master = R"(#EXTM3U
## Generated with https://github.com/shaka-project/shaka-packager version v3
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="a1",URI="a1.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=1000,AUDIO="a"
v.m3u8
)";
    play("main.2", 7, {{"v", "2*35"}, {"a1", "2*35"}, {"a2", "2*5", static_cast<double>(late)}});
    finish();
    EXPECT_THAT(listing("a2"), HasSubstr(fmt::format("main.2:a2:{} ", 7 + late)));
    EXPECT_EQ(listing("a2").find(":a1:") != std::string::npos, late > 30) << listing("a2");
  }
}

TEST_F(OtherLadder, ThatBringsALanguageBackGivesItToItsListeners) {
  has_media = true;
  play("main.1", 0, {{"v", "2*3"}, {"a1", "2*3"}, {"a2", "2*3"}});
  play("main.2", 7, {{"v", "2*3"}, {"a1", "2*3"}});
  play("main.3", 14, {{"v", "2*8"}, {"a1", "2*8"}, {.name = "a2", .lengths = "2*8", .lost = {2}}});
  finish();
  EXPECT_THAT(listing("a2"), HasSubstr("main.2:a1:11 | main.3:a2:14 main.3:a2:16 gap main.3:a2:20"));
}

TEST_F(OtherLadder, ThatDropsACodecLeavesItsViewersGaps) {
  has_media = true;
  play("main.1", 0, {{"v1", "2*3"}, {.name = "v2", .lengths = "2*3", .codec = segments::Codec::kHevc}});
  play("main.2", 7, {{"v1", "2*15"}});
  finish();
  EXPECT_KNOWN_ISSUE("dropped-rendition", listing("v2"), Not(HasSubstr("gap")),
                     HasSubstr("main.1:v2:4 | gap"));
}

TEST_F(OtherLadder, OfASourceThatReturnsKeepsTheEvent) {
  play("main.1", 0,
       {{.name = "v", .lengths = "2*25", .held = {7, 15}},
        {.name = "a1", .lengths = "2*25", .held = {7, 15}}});
  play("backup.1", 1, {{"v", "2*12"}, {"a1", "2*12"}, {"a2", "2*12"}});
  finish();
  EXPECT_EQ(events(), 1);
}

// The variant may have sound of its own.
TEST_F(OtherLadder, ThatDropsItsOnlyAlternativeKeepsTheEvent) {
  play("main.1", 0, {{"v", "2*3"}, {"a", "2*3"}});
  play("backup.1", 1, {{"v", "2*15"}});
  finish();
  EXPECT_EQ(events(), 1);
}

class FirstMaster : public testing::Test, public ScriptedRuns {
 protected:
  FirstMaster() { has_media = true; }

  std::size_t variants_offered_first() {
    world.run_until([&] { return has_event() && event().master; }, 30s);
    return event().master ? event().master->variants.size() : 0;
  }
};

TEST_F(FirstMaster, HasAllVariantsOfLongGops) {
  for (const bool is_made : {false, true}) {
    channel = is_made ? "made" : "sent";
    if (is_made) master = "";
    play("main.1", 0, {{"a", "2*10"}, {"v1", "10*2"}, {.name = "v2", .lengths = "10*2", .delay = 0.3}});
    EXPECT_EQ(variants_offered_first(), 2) << channel;
    finish();
  }
}

TEST_F(FirstMaster, IsMadeForSeveralUnreadablePlaylists) {
  has_media = false;
  master = "";
  play("main.1", 0, {{"v1", "2*15"}, {"v2", "2*15"}});
  wait(15s);
  EXPECT_FALSE(event().master);
  EXPECT_EQ(variants_offered_first(), 2U);
  NodeStatus status;
  gateways[0]->add_problems(status);
  EXPECT_THAT(status.problems,
              testing::Contains(testing::Field(&Problem::text, HasSubstr("each is offered as a variant"))));
}

TEST_F(FirstMaster, IsNotOfferedWhileOnlyItsAudioHasCome) {
  play("main.1", 0, {{"a", "2*15"}, {"v", "2", 40}});
  EXPECT_KNOWN_ISSUE("event-never-offered", variants_offered_first(), 1U, 0U);
}

TEST_F(FirstMaster, OfShakaPackagerWaitsForSoundThatBeginsLate) {
  const std::string head =
      "#EXTM3U\n## Generated with https://github.com/shaka-project/shaka-packager version v3\n";
  const std::string mute = head + "#EXT-X-STREAM-INF:BANDWIDTH=2000,CODECS=\"avc1.64001f\"\nv.m3u8\n";
  master = mute;
  play("main.1", 0, {{"v", "2*10"}});
  master = head + R"(#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="a",URI="a.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=3000,CODECS="avc1.64001f,mp4a.40.2",AUDIO="a"
v.m3u8
)";
  play("main.1", 5.5, {{"a", "0.5 2*7"}});
  EXPECT_EQ(variants_offered_first(), 1);
  EXPECT_EQ(event().master->alternatives.size(), 1);
  finish();
  channel = "mute";
  master = mute;
  play("main.1", 0, {{"v", "2*10"}});
  wait(2s + kMasterTimeout + 500ms);
  EXPECT_TRUE(event().master);
}

TEST_F(FirstMaster, OfShakaPackagerWaitsForTheVideoOfAFeedThatRuns) {
  const std::string audio_only =
      "#EXTM3U\n## Generated with https://github.com/shaka-project/shaka-packager version v3\n"
      "#EXT-X-STREAM-INF:BANDWIDTH=1000,CODECS=\"mp4a.40.2\"\na.m3u8\n";
  master = audio_only;
  play("main.1", 0, {{"a", "0.5 2*9"}});
  master = audio_only + "#EXT-X-STREAM-INF:BANDWIDTH=2000,CODECS=\"avc1.64001f\"\nv.m3u8\n";
  play("main.1", 4, {{"v", "0.5 2*7"}});
  EXPECT_EQ(variants_offered_first(), 2);
  finish();
  channel = "radio";
  master = audio_only;
  play("main.1", 0, {{"a", "2*10"}});
  EXPECT_EQ(variants_offered_first(), 1);
}

}  // namespace
}  // namespace tidewave::ingest
