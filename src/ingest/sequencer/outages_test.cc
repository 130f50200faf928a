// Holes in an encoder's feed, outages of its uplink, and the backlogs and takeovers that follow them.
#include <gmock/gmock.h>

#include "support/known_issue.h"
#include "support/scripted_runs.h"

namespace tidewave::ingest {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class Outages : public testing::Test, public ScriptedRuns {};

// Shaka Packager puts the hole into one video segment's length, and only into the audio's timestamps.
TEST_F(Outages, AudioThatReturnsFirstFromAHoleInTheFeedComesBackIntoStep) {
  using segments::Codec;
  std::map<std::string, std::string> entries;
  const auto make = [&](const std::string& name, Codec codec, Duration start, Duration length) {
    const std::string file = fmt::format("{}{}.ts", name, start / 1s);
    entries[name] += fmt::format("#EXTINF:{},\n{}\n", length / 1s, file);
    put(file, segments::ts_segment({.codecs = {codec}, .start = start, .length = length}), 0, "@main.1");
    start_put(name + ".m3u8", "#EXTM3U\n#EXT-X-TARGETDURATION:2\n" + entries[name], 0, "@main.1");
    wait(50ms);
  };
  for (Duration start = 0s; start < 110s; start += 2s) {
    wait(start + 2s - world.elapsed());
    if (start >= 8s && start < 48s) continue;
    make("a", Codec::kAac, start, 2s);
    make("v", Codec::kH264, start == 48s ? 8s : start, start == 48s ? 42s : 2s);
  }
  for (const auto& track : event().tracks) {
    EXPECT_EQ(track->newest().kind, timeline::Slot::Kind::kSegment);
    EXPECT_NEAR(to_seconds(track->newest().placement.start), 108, 0.1);
  }
}

TEST_F(Outages, AVariantThatMissesKeyFramesListsNoTimeTwice) {
  for (const int length : {4, 6, 8, 10, 12, 14}) {
    channel = fmt::format("for{}", length);
    play("main.1", 0,
         {{"a", "2*20"}, {"v1", "2*20"}, {"v2", fmt::format("2*5 {} 2*{}", length, 15 - length / 2)}});
    finish();
    EXPECT_EQ(entries("v2").back().text, "main.1:v2:38");
    EXPECT_EQ(entries("v2").back().start, 38) << listing("v2");
  }
}

TEST_F(Outages, OneThatBeginsBetweenTwoRenditionsLosesNothing) {
  for (const int length : {5, 7, 17, 25, 70}) {
    for (const double behind : {0.0, 1.5}) {
      channel = fmt::format("for{}-{:.0f}", length, behind);
      play("main.1", 0, {{"a", "2"}, {"a2", "2"}, {"v1", "2"}, {"v2", "2"}});
      finish();
      const double back = 8.5 + length;
      play("main.2", 0,
           {{.name = "a", .lengths = "2*45", .held = {9, back}},
            {.name = "a2", .lengths = "2*45", .delay = 0.4, .held = {7, back + behind}},
            {.name = "v1", .lengths = "2*45", .held = {9, back + behind}},
            {.name = "v2", .lengths = "2*45", .delay = 0.4, .held = {7, back + behind}}});
      finish();
      EXPECT_THAT(listing("a2"), HasSubstr("main.2:a2:4 main.2:a2:6 main.2:a2:8")) << channel;
      if (length > 20) {
        EXPECT_KNOWN_ISSUE("outage-between-variants", listing("v2"), HasSubstr("main.2:v2:4 main.2:v2:6 "),
                           HasSubstr("main.2:v2:4 main.2:v1:6 main.2:v2:8"));
        continue;
      }
      EXPECT_THAT(listing("v2"), HasSubstr("main.2:v2:4 main.2:v2:6 main.2:v2:8")) << channel;
    }
  }
}

TEST_F(Outages, OfAnyLengthLoseNoVariantThatTheSenderSaysItHolds) {
  broadcast({{.rig = this, .name = "v1", .label = "@main.1"}}, 0, 1);
  put("master.m3u8",
      "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv1.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nv2.m3u8\n", 0,
      "@main.2");
  Encoder low{.rig = this, .name = "v1", .content = "low", .label = "@main.2"};
  const Encoder high{.rig = this, .name = "v2", .content = "high", .label = "@main.2"};
  broadcast({low, high}, 0, 3);
  low.head = "#TIDEWAVE-MORE-FOLLOWS\n";
  broadcast({low}, 3, 4);
  wait(4min);
  EXPECT_EQ(high.push(3), 200);
  EXPECT_THAT(listed(1), EndsWith("high2 high3"));
}

TEST_F(Outages, AVariantThatHasStoppedGetsItsLastStandInThoughTheEncoderPauses) {
  play("main.1", 0, {{"v1", "2*10"}, {"v2", "2*4"}});
  finish();
  wait(2500ms);
  EXPECT_THAT(listing("v2"), EndsWith("main.1:v1:18"));
  EXPECT_THAT(refusals, IsEmpty());
}

TEST_F(Outages, TimestampsThatGoBackAtMidnightGetADiscontinuity) {
  for (const bool is_mp4 : {false, true}) {
    channel = is_mp4 ? "mp4" : "ts";
    std::string playlist = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n";
    if (is_mp4) {
      put("init.mp4", segments::fmp4_init({.codecs = {segments::Codec::kH264}}), 0, "@main.1");
      playlist += "#EXT-X-MAP:URI=\"init.mp4\"\n";
    }
    for (const Duration start : {24h - 4s, 24h - 2s, 0s}) {
      const segments::Clip clip{.codecs = {segments::Codec::kH264}, .start = start, .length = 2s};
      const std::string file = fmt::format("v{}.{}", start / 1s, is_mp4 ? "m4s" : "ts");
      put(file, is_mp4 ? segments::fmp4_segment(clip) : segments::ts_segment(clip), 0, "@main.1");
      put("v.m3u8", playlist += fmt::format("#EXTINF:2,\n{}\n", file), 0, "@main.1");
      EXPECT_EQ(event().tracks[0]->newest().placement.discontinuity_sequence, start == 0s ? 1 : 0) << channel;
      wait(2s);
    }
  }
}

class TwoEncoders : public testing::Test, public Rig {
 protected:
  Encoder main{.rig = this, .content = "m", .label = "@main.1"};
  Encoder backup{.rig = this, .content = "b", .label = "@backup.1"};
};

// Its uplink is cut from 10 s to 40 s, and then carries twice what it makes.
TEST_F(TwoEncoders, AMainReturnsOnlyOnceItHasCaughtUp) {
  settings.defaults.sources = {"main", "backup"};
  reconfigure();
  int sent = 0;
  for (int second = 2; second <= 100; ++second) {
    wait(second * 1s - world.elapsed());
    if ((second <= 10 || second >= 40) && sent < second / 2) main.start_push(sent++);
    wait(100ms);
    if (second % 2 == 0) backup.start_push(second / 2 - 1);
  }
  std::istringstream words(listed(0));
  int last = -1;
  for (std::string word; words >> word;) {
    if (word == "|") continue;
    EXPECT_EQ(std::stoi(word.substr(1)), last + 1) << listed(0);
    last = std::stoi(word.substr(1));
  }
  EXPECT_THAT(listed(0), EndsWith("m49"));
}

TEST_F(TwoEncoders, ABackupWhoseClockDiffersDoesNotOpenAnAdBreakAgain) {
  const auto range = [](int millisecond, std::string_view signal) {
    return fmt::format("#EXT-X-DATERANGE:ID=\"7\",START-DATE=\"2027-01-15T08:00:02.{:03}Z\",SCTE35-{}=0xFC",
                       millisecond, signal);
  };
  const std::string date = "#EXT-X-PROGRAM-DATE-TIME:2027-01-15T08:00:00.000Z";
  main.window = backup.window = 10;
  main.tags = {{0, date}, {1, range(0, "OUT")}};
  backup.tags = {{0, date}, {1, range(40, "OUT")}, {5, range(40, "IN")}};
  broadcast({main, backup}, 0, 3);
  broadcast({backup}, 3, 7);
  EXPECT_THAT(media_playlist(0), testing::AllOf(HasSubstr("SCTE35-IN"), Not(HasSubstr("7~2"))));
}

TEST_F(TwoEncoders, ASegmentThatABackupRepeatsDoesNotRepeatItsAdMarker) {
  main.tags = backup.tags = {{2, "#EXT-X-CUE-OUT:8"}};
  for (int number = 0; number < 6; ++number) {
    wait(700ms);
    if (number < 3) main.push(number);
    wait(1300ms);
    backup.push(number);
  }
  ASSERT_THAT(listed(0), HasSubstr("m2 | b2"));
  const std::string playlist = media_playlist(0);
  EXPECT_THAT(playlist, HasSubstr("CUE-OUT"));
  EXPECT_EQ(playlist.find("CUE-OUT"), playlist.rfind("CUE-OUT")) << playlist;
}

}  // namespace
}  // namespace tidewave::ingest
