// What the segments' own timestamps and codecs decide, for packagers that send no dates.
#include <gmock/gmock.h>

#include "support/scripted_runs.h"
#include "timeline/lowering.h"

namespace tidewave::ingest {
namespace {

using segments::Codec;
using testing::EndsWith;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class Timestamps : public testing::Test, public ScriptedRuns {
 protected:
  Timestamps() {
    has_dates = false;
    has_media = true;
  }
  void lower() { ASSERT_TRUE(command({"ceiling", {{"site", "north"}, {"bandwidth", "1000"}}})); }
  const auto& events() const { return state().channel(channel)->events; }
};

// Both broadcasts send the same playlists at the same times.
TEST_F(Timestamps, TellAVariantThatBeganLateFromOneThatLags) {
  const auto stand_in_for = [&](Script second) {
    second.lost = {5};
    play("main.1", 0, {{.name = "v1", .lengths = "2*12", .delay = 0.8}, second});
    finish();
    return entries("v2").at(5).text;
  };
  EXPECT_EQ(stand_in_for({.name = "v2", .lengths = "2*11", .delay = 2}), "main.1:v1:10");
  channel = "twin";
  EXPECT_EQ(stand_in_for({.name = "v2", .lengths = "2*11", .from = 2}), "main.1:v1:12");
}

TEST_F(Timestamps, SpliceAJoinerWhateverItsNumbersAlsoAcrossTheirWrap) {
  lower();
  for (const int late : {1, 4, 9, 30}) {
    channel = fmt::format("match{}", late);
    first_timestamp = (std::int64_t{1} << 33) / 90'000.0 - 2 * late + 1;
    play("main.1", 0,
         {{.name = "v1", .lengths = fmt::format("2*{}", late + 6), .delay = 0.3},
          {.name = "v2", .lengths = "2*6", .from = 2.0 * late, .lost = {2}}});
    finish();
    EXPECT_EQ(event().tracks.at(1)->first, late);
    EXPECT_EQ(entries("v2").at(2).text, fmt::format("main.1:v1:{}", 2 * late + 4));
    EXPECT_THAT(listing("v2", "north"), EndsWith(fmt::format("main.1:v1:{}", 2 * late + 10)));
    EXPECT_THAT(listing("v1"), Not(HasSubstr("|")));
    for (const auto& track : event().tracks)
      EXPECT_NEAR(to_seconds(track->newest().timing.start_time()), first_timestamp + 2 * late + 10, 0.01);
  }
}

TEST_F(Timestamps, KeepARestartLoweredThoughItsLowVariantIsLateOnce) {
  lower();
  play("main.1", 0, {{"v1", "2*4"}, {"v2", "2*4"}});
  play("main.2", 12, {{.name = "v1", .lengths = "2*6", .held = {13, 15.55}}, {"v2", "2*6"}});
  finish();
  EXPECT_THAT(listing("v2", "north"), EndsWith("main.2:v1:22"));
  EXPECT_THAT(listing("v2", "north"), Not(HasSubstr(":v2")));
}

TEST_F(Timestamps, LetAVariantThatLagsEndWithTheOthers) {
  play("main.1", 0, {{"v1", "2*6"}, {.name = "v2", .lengths = "2*4", .delay = 3}});
  wait(12100ms);
  put("v1.m3u8", "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-ENDLIST\n", 0, "@main.1");
  wait(4s);
  EXPECT_TRUE(event().ended);
  const timeline::Track& late = *event().tracks.at(1);
  ASSERT_EQ(late.next, 6);
  for (const Number number : {4, 5}) EXPECT_EQ(late.at(number).object, event().tracks[0]->at(number).object);
}

TEST_F(Timestamps, ThatStepBackWithNoTagAreOneDiscontinuity) {
  timestamp_reset = 8;
  play("main.1", 0, {{"a", "1*12"}, {"v1", "2*6"}, {.name = "v2", .lengths = "2*6", .lost = {4}}});
  wait(16s);
  EXPECT_THAT(listing("a"), testing::ContainsRegex("^[^|]*a:7 \\| main.1:a:8[^|]*$"));
  EXPECT_THAT(listing("v1"), EndsWith("main.1:v1:6 | main.1:v1:8 main.1:v1:10"));
  EXPECT_THAT(listing("v2"), EndsWith("main.1:v2:6 | main.1:v1:8 main.1:v2:10"));
}

TEST_F(Timestamps, OfAnAdPlaceAJoinerInThatAd) {
  timestamp_reset = 8;
  play("main.1", 0, {{.name = "v", .lengths = "2*4 |2*4", .delay = 0.1}, {"a", "2*3", 10, 5}});
  finish();
  EXPECT_EQ(event().tracks.at(1)->first, 5);
  EXPECT_EQ(entries("a").front().period, 1);
}

// Its first number is the run's first, and its timestamp is that of the run's second segment too.
TEST_F(Timestamps, ThatContradictAJoinersNumberAreReadByItsArrival) {
  timestamp_reset = 8;
  play("main.1", 0, {{.name = "v1", .lengths = "2*4 |2*4", .delay = 0.1}, {"v2", "2*3", 10}});
  finish();
  EXPECT_EQ(event().tracks.at(1)->first, 5);
  EXPECT_EQ(entries("v2").front().period, 1);
}

// Players ignore the edit list, so the joiner's fragments are on another clock for them.
TEST_F(Timestamps, InAnEditListPlaceAJoinerButDoNotSpliceIt) {
  lower();
  put("master.m3u8",
      "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\n0.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2000\n2.m3u8\n", 0,
      "@main.1");
  for (int number = 0; number < 6; ++number) {
    wait(2s);
    for (const int late : {0, 2}) {
      if (number < late) continue;
      const segments::Clip clip{.start = number * 2s, .payload = std::to_string(late), .edit = late * 2s};
      const PackagerPlaylist playlist{.next = number - late + 1,
                                      .head = fmt::format("#EXT-X-MAP:URI=\"{}.mp4\"\n", late),
                                      .file = [&](int each) { return fmt::format("{}-{}.m4s", late, each); }};
      if (number == late) put(fmt::format("{}.mp4", late), segments::fmp4_init(clip), 0, "@main.1");
      put(playlist.file(number - late), segments::fmp4_segment(clip), 0, "@main.1");
      EXPECT_EQ(put(fmt::format("{}.m3u8", late), playlist.text(), 0, "@main.1"), 200);
    }
  }
  EXPECT_EQ(event().tracks.at(1)->first, 2);
  EXPECT_EQ(lowered(event(), state().site("north"), 1, 5), 1);
  EXPECT_EQ(event().tracks.at(0)->newest().decoding->streams.front().ignored_edit, 0);
  const timeline::Slot& shifted = event().tracks.at(1)->newest();
  EXPECT_EQ(shifted.decoding->streams.front().ignored_edit, 4 * shifted.timing.timescale);
}

// ffmpeg's `dash` muxer numbers its playlists by stream, so one size more gives the audio's name to a video.
TEST_F(Timestamps, VideoUnderTheAudiosNameBeginsANewEventAlsoWithNoStartNumber) {
  has_dates = true;
  play("main", 0, {{"v1", "2*4"}, {"a", "2*4"}});
  master = "";
  play("main", 10,
       {{.name = "a", .lengths = "2*4", .codec = Codec::kH264},
        {.name = "v1", .lengths = "2*4", .delay = 0.1}});
  finish();
  ASSERT_EQ(events().size(), 2);
  for (const auto& track : events().front()->tracks) EXPECT_EQ(track->next, 4);
  EXPECT_EQ(listing("a"), "main:a:10 main:a:12 main:a:14 main:a:16");
  EXPECT_EQ(listing("v1"), "main:v1:10 main:v1:12 main:v1:14 main:v1:16");
  EXPECT_THAT(master_playlist(), Not(HasSubstr("AUDIO")));
}

TEST_F(Timestamps, AnotherCodecBeginsANewEventBeforeItsMasterComes) {
  const auto master_with = [](std::string_view codec) {
    return fmt::format("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1,CODECS=\"{}\"\nv.m3u8\n", codec);
  };
  master = master_with("avc1.640028");
  play("main.1", 0, {{"v", "2*3"}});
  master = "";
  play("main.2", 7, {{.name = "v", .lengths = "2*3", .codec = Codec::kHevc}});
  wait(12s);
  EXPECT_EQ(master_playlist(), "");
  put("master.m3u8", master_with("hvc1.1.6.L93.B0"), 0, "@main.2");
  finish();
  ASSERT_EQ(events().size(), 2);
  EXPECT_EQ(events().front()->tracks.at(0)->next, 3);
  EXPECT_EQ(listing("v"), "main.2:v:7 main.2:v:9 main.2:v:11");
  EXPECT_THAT(master_playlist(), HasSubstr("hvc1"));
}

// ffmpeg sends its master once every playlist exists, and x264's first segment has 10 s by default.
TEST_F(Timestamps, AudioIsNotOfferedAloneWhileItsVideoMayBeOnItsWay) {
  master = "";
  play("main.1", 0, {{"a", "2*9"}});
  wait(16s);
  EXPECT_EQ(master_playlist(), "");
  finish();
  EXPECT_THAT(master_playlist(), HasSubstr("STREAM-INF"));
  EXPECT_THAT(refusals, IsEmpty());
}

}  // namespace
}  // namespace tidewave::ingest
