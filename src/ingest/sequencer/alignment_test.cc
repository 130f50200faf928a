// Renditions of named runs that are cut, join, lag or restart differently from each other.
#include <gmock/gmock.h>

#include "support/known_issue.h"
#include "support/scripted_runs.h"

namespace tidewave::ingest {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class Alignment : public testing::Test, public ScriptedRuns {
 protected:
  std::size_t breaks_in(std::string_view name) const { return std::ranges::count(listing(name), '|'); }
};

TEST_F(Alignment, ABackupMayCutItsAudioDifferently) {
  for (const int length : {6, 4, 1}) {
    channel = fmt::format("match{}", length);
    play("main.1", 0, {{"a", "2*10"}, {"v", "2*10"}});
    play("backup.1", 1.5, {{"a", fmt::format("{}*{}", length, 48 / length)}, {"v", "2*24"}});
    finish();
    EXPECT_THAT(listing("v"), HasSubstr("backup.1:v:25.5"));
    EXPECT_THAT(listing("a"), HasSubstr("backup.1:a:25.5"));
  }
}

TEST_F(Alignment, ASiblingsGapDoesNotHoldUpAVariantThatIsStoodInFor) {
  play("main.1", 0, {{"v1", "2*3"}, {.name = "v2", .lengths = "2*15", .gaps = {5}}});
  finish();
  EXPECT_GE(entries("v1").size(), 13);
}

TEST_F(Alignment, TheShortPieceBeforeADiscontinuityIsAwaited) {
  play("main.1", 0, {{"a", "1*6 0.8 |1*4"}, {.name = "v", .lengths = "2*3 0.8 |2*2", .delay = 1.3}});
  finish();
  EXPECT_THAT(listing("v"), HasSubstr("main.1:v:4 main.1:v:6 | main.1:v:6.8"));
  EXPECT_THAT(refusals, IsEmpty());
}

TEST_F(Alignment, AJoinerThatIsAheadOrBehindHarmsNobodyAtLaterAds) {
  for (const auto& [video, audio] : {std::pair(1.3, 0.0), std::pair(0.0, 2.2)}) {
    channel = fmt::format("match{:.0f}", audio);
    play("main.1", 0,
         {{.name = "a", .lengths = "2*4 |2*3 |2*3", .from = 4, .first = 1000, .delay = audio},
          {.name = "v", .lengths = "2*6 |2*3 |2*3", .delay = video}});
    finish();
    EXPECT_EQ(breaks_in("v"), 2) << listing("v");
    EXPECT_EQ(breaks_in("a"), 2) << listing("a");
    EXPECT_EQ(entries("v").size(), 12);
    EXPECT_THAT(refusals, IsEmpty());
  }
}

TEST_F(Alignment, ARenditionMayLagFromTheStartOverDatesThatJump) {
  int count = 0;
  for (const double jump : {600, 20, 5, -7, -600}) {
    for (const double lag : {5, 9}) {
      for (const auto& [name, cuts] : {std::pair{"a", "2*3 |2*3 |2*6"}, {"s", "6 |6 |6*2"}}) {
        channel = fmt::format("match{}", ++count);
        date_jump = jump;
        play("main.1", 0, {{.name = name, .lengths = cuts, .delay = lag}, {"v", "2*3 |2*3 |2*6"}});
        finish();
        SCOPED_TRACE(fmt::format("jump {}, lag {}: {}", jump, lag, listing(name)));
        EXPECT_EQ(breaks_in("v"), 2) << listing("v");
        EXPECT_EQ(entries("v").size(), 12);
        EXPECT_EQ(entries(name).front().period, 0);
        EXPECT_EQ(entries(name).back().period, 2);
        EXPECT_THAT(listing(name), Not(HasSubstr("gap")));
      }
    }
  }
  EXPECT_THAT(refusals, IsEmpty());
}

TEST_F(Alignment, AMarkerIsListedOnceWheneverTheMainDies) {
  for (const int before : {1, 6}) {
    for (int after = 0; after < 4; ++after) {
      channel = fmt::format("match{}-{}", before, after);
      const std::string ad = after == 0 ? "" : fmt::format("|2*{}", after);
      play("main.1", 0, {{"v", fmt::format("2*{} {}", before, ad)}});
      play("backup.1", 0.1, {{"v", fmt::format("2*{} |2*9", before)}});
      finish();
      std::size_t markers = 0;
      for (const Entry& entry : entries("v")) markers += entry.markers;
      EXPECT_EQ(markers, 1) << channel << ": " << listing("v");
    }
  }
}

TEST_F(Alignment, ASwitchIsObeyedAndLastsThoughTheWantedSourcesSegmentsVary) {
  int count = 0;
  for (const std::string_view lengths : {"4 4 6 ", "6 6 8 ", "6 6 10 ", "4 4 8 ", "2 2 4 "}) {
    for (Duration at = 30s; at < 52s; at += 4300ms) {
      channel = fmt::format("match{}", ++count);
      play("backup.1", 0, {{"v", "2*48"}});
      play("main.1", 1.3, {{"v", fmt::format("{0}{0}{0}{0}{0}{0}{0}{0}{0}{0}{0}{0}", lengths)}});
      wait(at);
      EXPECT_TRUE(command({"switch", {{"channel", channel}, {"source", "main"}}}));
      wait(90s - at);
      EXPECT_EQ(breaks_in("v"), 1) << lengths << at / 1ms << ": " << listing("v");
      finish();
    }
  }
}

TEST_F(Alignment, VariantsStayTogetherWhenABackupHasLongerSegments) {
  play("main.1", 0, {{"a", "2*4"}, {"v1", "2*4"}, {"v2", "2*4"}});
  play("backup.1", 1.5, {{"a", "2*14"}, {"v1", "4*7"}, {.name = "v2", .lengths = "4*7", .lost = {5}}});
  finish();
  EXPECT_THAT(listing("v2"), HasSubstr("backup.1:v1:21.5"));
}

TEST_F(Alignment, ARestartedMainIsGivenTheTimeForItsFirstVideo) {
  play("main.1", 0, {{"a", "2*6"}, {"v", "6*2"}});
  play("backup.1", 1, {{"a", "2*15"}, {"v", "6*5"}});
  play("main.2", 14, {{"a", "2*9"}, {"v", "6*3"}});
  finish();
  EXPECT_EQ(listing("v"), "main.1:v:0 main.1:v:6 | main.2:v:14 main.2:v:20 main.2:v:26");
}

TEST_F(Alignment, ARunsFirstSubtitlesAreAwaitedHoweverShortTheLastRunsWere) {
  play("main.1", 0, {{.name = "s", .lengths = "6", .target = 10}, {"v", "2*3 |2"}});
  play("main.2", 10, {{"s", "10*2"}, {"v", "2*10"}});
  finish();
  EXPECT_THAT(listing("s"), HasSubstr("| main.2:s:10 main.2:s:20"));
  EXPECT_THAT(refusals, IsEmpty());
}

TEST_F(Alignment, ATakeoverIsOneDiscontinuityHoweverShortTheAudio) {
  play("main.1", 0, {{"a", "1*12"}, {"v", "6*2"}});
  play("backup.1", 0.85, {{"a", "1*24"}, {"v", "6*4"}});
  finish();
  EXPECT_EQ(breaks_in("v"), 1) << listing("v");
  EXPECT_EQ(breaks_in("a"), 1) << listing("a");
  EXPECT_THAT(listing("a"), Not(HasSubstr("gap")));
}

TEST_F(Alignment, AnAdMarkerThatAStandInBroughtIsNotListedAgain) {
  play("main.1", 0, {{"v1", "2*3 |2*5"}, {.name = "v2", .lengths = "2*3 |2*5", .held = {7.9, 13.5}}});
  finish();
  std::size_t markers = 0;
  for (const Entry& entry : entries("v2")) markers += entry.markers;
  EXPECT_EQ(markers, 1);
}

TEST_F(Alignment, AVariantThatJoinsWithAShortSegmentIsStoodInFor) {
  play("main.1", 0,
       {{"v1", "2*3 1.2 2*6"},
        {.name = "v2", .lengths = "1.2 2*6", .from = 6, .first = 3, .delay = 0.1, .lost = {3}}});
  finish();
  EXPECT_THAT(listing("v2"), HasSubstr("main.1:v1:11.2"));
}

// One number is one process, so the tag is no restart's.
TEST_F(Alignment, ATagThatIsHeldUpWhileTheRunIsSilentIsListedOnce) {
  constexpr auto kTag = "#EXT-X-DISCONTINUITY";
  const Encoder v1{.rig = this, .name = "v1", .content = "a", .tags = {{6, kTag}}, .label = "@main.1"};
  const Encoder v2{.rig = this, .name = "v2", .content = "b", .tags = {{6, kTag}}, .label = "@main.1"};
  put("master.m3u8",
      "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv1.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nv2.m3u8\n", 0,
      v1.label);
  broadcast({v1, v2}, 0, 6);
  broadcast({v1}, 6, 7);
  wait(5s);
  EXPECT_EQ(v2.push(6), 200);
  EXPECT_EQ(v1.push(7), 200);
  EXPECT_EQ(v2.push(7), 200);
  EXPECT_THAT(listing("v1"), testing::EndsWith("a4 a5 | a6 a7"));
  EXPECT_THAT(listing("v2"), testing::EndsWith("b4 b5 | b6 b7"));
}

// Its twin, up to the reply for `b6`. Each process reads the playlists back, under one number. The second
// dies between the two variants' first segments.
TEST_F(Alignment, VariantsGoOnTogetherAfterAPauseThoughOneLacksAWholeProcess) {
  constexpr auto kTag = "#EXT-X-DISCONTINUITY";
  const Encoder v1{
      .rig = this, .name = "v1", .content = "a", .tags = {{6, kTag}, {7, kTag}}, .label = "@main.1"};
  const Encoder v2{.rig = this, .name = "v2", .content = "b", .tags = {{6, kTag}}, .label = "@main.1"};
  put("master.m3u8",
      "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv1.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nv2.m3u8\n", 0,
      v1.label);
  broadcast({v1, v2}, 0, 6);
  broadcast({v1}, 6, 7);
  wait(5s);
  EXPECT_EQ(v2.push(6), 200);
  EXPECT_EQ(v1.push(7), 200);
  EXPECT_THAT(listing("v1"), testing::EndsWith("a5 | a6 | a7"));
  EXPECT_KNOWN_ISSUE("restart-unseen", listing("v2"), testing::EndsWith("b5 | a6 | b6"),
                     testing::EndsWith("b5 | b6"));
}

TEST_F(Alignment, ARestartMayMakeItsAudioSegmentsLonger) {
  play("main.1", 0, {{"a", "1*6"}, {"v", "2*3"}});
  play("main.2", 8, {{"a", "6*3"}, {"v", "2*9"}});
  finish();
  EXPECT_THAT(listing("a"), testing::EndsWith("| main.2:a:8 main.2:a:14 main.2:a:20"));
  EXPECT_THAT(refusals, IsEmpty());
}

TEST_F(Alignment, AudioAndVideoDoNotDriftApartOverRestarts) {
  for (int run = 0; run < 12; ++run)
    play(fmt::format("main.{}", run + 1), 7 * run, {{"a", "1*5"}, {"v", "2*2"}});
  finish();
  for (int run = 0; run < 12; ++run) {
    const auto start_in = [&](std::string_view name) {
      const std::vector<Entry> all = entries(name);
      const auto first =
          std::ranges::find(all, fmt::format("main.{}:{}:{}", run + 1, name, 7 * run), &Entry::text);
      return first == all.end() ? std::nan("") : first->start;
    };
    EXPECT_NEAR(start_in("v"), start_in("a"), 1) << "run " << run;
  }
}

TEST_F(Alignment, ADiscontinuityIsKeptThoughAVariantAwaitsALostSegmentBeforeIt) {
  play("main.1", 0,
       {{.name = "a", .lengths = "1*8 |1*8", .delay = 0.05, .held = {8.5, 10.02}},
        {.name = "v1", .lengths = "2*4 |2*4", .lost = {3}},
        {.name = "v2", .lengths = "2*4 |2*4", .delay = 0.2}});
  finish();
  EXPECT_THAT(listing("v2"), HasSubstr("main.1:v2:6 | main.1:v2:8 main.1:v2:10"));
  EXPECT_THAT(listing("v1"), HasSubstr("main.1:v2:6 | main.1:v1:8 main.1:v1:10"));
  EXPECT_THAT(listing("a"), HasSubstr("main.1:a:7 | main.1:a:8 main.1:a:9"));
}

TEST_F(Alignment, AVariantThatLagsIsGivenTheTimeForALongerSegment) {
  play("main.1", 0, {{"a", "1*21"}, {"v1", "2*5 5 2*3"}, {.name = "v2", .lengths = "2*5 5 2*3", .delay = 3}});
  finish();
  EXPECT_THAT(listing("v2"), HasSubstr("main.1:v2:8 main.1:v2:10 main.1:v2:15"));
}

TEST_F(Alignment, ABackupKeepsItsFirstAudioUntilItsFirstVideoHasCome) {
  play("main.1", 0, {{"a", "1*12"}, {"v", "6*2"}});
  play("backup.1", 7.9, {{"a", "1*18"}, {"v", "6*3"}});
  finish();
  EXPECT_THAT(listing("v"), HasSubstr("| backup.1:v:7.9"));
  EXPECT_THAT(listing("a"), HasSubstr("| backup.1:a:7.9"));
}

}  // namespace
}  // namespace tidewave::ingest
