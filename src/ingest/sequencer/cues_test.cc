// Each ad cue is listed once, at its time, across takeovers and lost segments.
#include <gmock/gmock.h>

#include "base/text.h"
#include "ingest/sequencer/cue_meaning.h"
#include "support/known_issue.h"
#include "support/scripted_runs.h"

namespace tidewave::ingest {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Of each that the track still has: "<number> <line>".
std::vector<std::string> markers_of(const timeline::Track& track) {
  std::vector<std::string> all;
  for (Number number = track.first; number < track.next; ++number) {
    if (!track.at(number).markers) continue;
    for (const timeline::Marker& marker : *track.at(number).markers)
      all.push_back(fmt::format("{} {}", number, marker.line));
  }
  return all;
}

class CuesAtTakeovers : public testing::Test, public Rig {
 protected:
  std::vector<std::string> markers() const { return markers_of(*event().tracks[0]); }

  // The backup is `ahead` by so many segments, and the main's last is the one before `death`.
  void play(int death, int end, int ahead = 0) {
    backup.first = std::max(ahead, 0);
    for (int number = 0; number < end; ++number) {
      wait(1900ms);
      if (number < death) main.push(number);
      wait(100ms);
      if (number + ahead >= 0) backup.push(number + ahead);
    }
  }

  Encoder main{.rig = this, .content = "m", .label = "@main.1"};
  Encoder backup{.rig = this, .content = "b", .label = "@backup.1"};
};

std::string marker_with(std::string_view section) {
  return "#EXT-OATCLS-SCTE35:" + to_base64(from_hex(section).value_or(""));
}

// A splice_insert, or a time_signal with a segmentation descriptor for a provider's placement opportunity.
std::string cue(int event, bool is_out, bool is_signal = false) {
  const std::string hex =
      is_signal
          ? fmt::format("FC302700000000000000FFF00506FE000000000011020F43554549{:08X}7FBF0000{}0000", event,
                        is_out ? "34" : "35")
          : fmt::format("FC301B00000000000000FFF00A05{:08X}7F{}000000000000", event, is_out ? "DF" : "5F");
  return marker_with(hex + "00000000");
}

TEST(CueMeaning, OfASectionThatIsCutShortIsItsOwnLine) {
  for (const bool is_signal : {false, true}) {
    const std::string whole = cue(1, true, is_signal);
    EXPECT_EQ(sequencer::meaning_of_cue(whole), sequencer::meaning_of_cue(cue(2, true, is_signal)));
    for (std::size_t size = whole.find(':') + 1; size < whole.size(); size += 4)
      EXPECT_EQ(sequencer::meaning_of_cue(whole.substr(0, size)), whole.substr(0, size));
  }
}

class OwnWords : public CuesAtTakeovers, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(InsertsAndSignals, OwnWords, testing::Bool());

TEST_P(OwnWords, OfABackupRepeatNoCue) {
  main.tags = {{6, cue(1, false, GetParam())}, {9, cue(2, true, GetParam())}};
  backup.tags = {
      {6, cue(7, false, GetParam())}, {9, cue(8, true, GetParam())}, {11, cue(8, false, GetParam())}};
  play(10, 16);
  EXPECT_THAT(markers(), ElementsAre("6 " + main.tags[6], "9 " + main.tags[9], "11 " + backup.tags[11]));
}

TEST_P(OwnWords, OfABackupEndABreakWhoseEndTheMainNeverReached) {
  main.tags = {{8, cue(1, true, GetParam())}};
  backup.tags = {{8, cue(7, true, GetParam())}, {10, cue(7, false, GetParam())}};
  play(10, 16, 2);
  ASSERT_THAT(listed(0), HasSubstr("m9 | b12"));
  EXPECT_THAT(markers(), ElementsAre("8 " + main.tags[8], "10 " + backup.tags[10]));
}

// The two ends of a break.
class OtherForms : public CuesAtTakeovers, public testing::WithParamInterface<std::array<std::string, 2>> {};

std::array<std::string, 2> signals(std::string_view head) {
  const auto with = [&](int type) {
    return marker_with(
        fmt::format("{}06FE000000000011020F43554549000000017FBF0000{}000000000000", head, type));
  };
  return {with(34), with(35)};
}

INSTANTIATE_TEST_SUITE_P(
    UnstatedLengthEncryptedHexadecimalAndAdobe, OtherForms,
    testing::Values(signals("FC302700000000000000FFFFFF"),
                    std::array{marker_with("FC301600820000000000FFF0059A0102030405060708090A0B"),
                               marker_with("FC301600820000000000FFF0059A1112131415161718191A1B")},
                    std::array<std::string, 2>{"#EXT-OATCLS-SCTE35:0xFC3034", "#EXT-OATCLS-SCTE35:0xFC3035"},
                    std::array<std::string, 2>{R"(#EXT-X-CUE:TYPE="SpliceOut",ID=1)",
                                               R"(#EXT-X-CUE:TYPE="SpliceIn",ID=1)"}));

TEST_P(OtherForms, EndABreakWhoseEndTheMainNeverReached) {
  main.tags = backup.tags = {{8, GetParam()[0]}, {10, GetParam()[1]}};
  play(10, 16, 2);
  EXPECT_THAT(markers(), ElementsAre("8 " + main.tags[8], "10 " + main.tags[10]));
}

TEST_P(OwnWords, AreNotNeededToTellShortAdsApart) {
  for (const int number : {7, 9, 10}) main.tags[number] = cue(number, true, GetParam());
  backup.tags = main.tags;
  play(10, 16, 2);
  EXPECT_THAT(markers(), ElementsAre("7 " + main.tags[7], "9 " + main.tags[9], "10 " + main.tags[10]));
}

TEST_F(CuesAtTakeovers, KeepTheNextShortAdThatHasItsOwnNumberInTheBreak) {
  for (const int number : {7, 10}) {
    main.tags[number] = backup.tags[number] = marker_with(fmt::format(
        "FC302700000000000000FFF00506FE000000000011020F43554549{0:08X}7FBF000030{0:02X}0000000000", number));
  }
  play(10, 16, 2);
  EXPECT_THAT(markers(), ElementsAre("7 " + main.tags[7], "10 " + main.tags[10]));
}

TEST_F(CuesAtTakeovers, KeepTheNextShortAdWhoseDateTheMainNeverReached) {
  for (int number = 0; number < 18; ++number) {
    main.tags[number] = fmt::format("#EXT-X-PROGRAM-DATE-TIME:2027-01-15T08:00:{:02}.000Z", number * 2);
    if (number == 7 || number == 10) main.tags[number] += '\n' + cue(number, true, true);
  }
  backup.tags = main.tags;
  play(10, 16, 2);
  EXPECT_THAT(markers(), ElementsAre("7 " + cue(7, true, true), "10 " + cue(10, true, true)));
}

TEST_F(CuesAtTakeovers, KeepTheNextShortAdIfTheBackupHasTheLastToo) {
  main.tags = backup.tags = {{7, cue(7, true, true)}, {10, cue(10, true, true)}};
  play(10, 16, 2);
  EXPECT_THAT(markers(), ElementsAre("7 " + main.tags[7], "10 " + main.tags[10]));
}

TEST_F(CuesAtTakeovers, AreLostByABackupThatIsFarAheadWithoutDates) {
  main.tags = backup.tags = {{17, "#EXT-X-CUE-OUT:6"}, {20, "#EXT-X-CUE-IN"}};
  play(20, 26, 12);
  EXPECT_KNOWN_ISSUE("short-ads-at-a-takeover", markers().size(), /*wanted=*/2U, /*today=*/1U);
}

TEST_F(CuesAtTakeovers, LoseTheNextShortAdThatNothingTellsFromTheLast) {
  main.tags = {{7, cue(7, true, true)}};
  backup.tags = {{10, cue(10, true, true)}};
  play(10, 16, 2);
  EXPECT_KNOWN_ISSUE("short-ads-at-a-takeover", markers().size(), /*wanted=*/2U, /*today=*/1U);
}

TEST_F(CuesAtTakeovers, EndABreakInTheWordsThatEndedTheLast) {
  const std::string out = "#EXT-X-CUE-OUT:6";
  const std::string in = "#EXT-X-CUE-IN";
  main.tags = backup.tags = {{3, out}, {6, in}, {12, out}, {15, in}};
  play(15, 21, 2);
  ASSERT_THAT(listed(0), HasSubstr("m14 | b17"));
  EXPECT_THAT(markers(), ElementsAre("3 " + out, "6 " + in, "12 " + out, "15 " + in));
}

TEST_F(CuesAtTakeovers, OfTheTimeThatABackupSkipsAreKeptOnce) {
  for (const auto& [ahead, is_dated] : {std::pair(3, false), {4, false}, {3, true}, {12, true}}) {
    channel = fmt::format("ahead{}{}", ahead, is_dated);
    main.tags.clear();
    for (int number = 0; is_dated && number < 40; ++number) {
      main.tags[number] = fmt::format("#EXT-X-PROGRAM-DATE-TIME:2027-01-15T08:{:02}:{:02}.000Z\n",
                                      number / 30, number % 30 * 2);
    }
    main.tags[17] += "#EXT-X-CUE-OUT:6";
    main.tags[20] += "#EXT-X-CUE-IN";
    backup.tags = main.tags;
    play(20, 26, ahead);
    ASSERT_THAT(listed(0), HasSubstr(fmt::format("m19 | b{}", 20 + ahead)));
    EXPECT_THAT(markers(), ElementsAre("17 #EXT-X-CUE-OUT:6", "20 #EXT-X-CUE-IN")) << channel;
  }
}

TEST_F(CuesAtTakeovers, BeginABreakInTheSkippedTimeWhenTheLastHasRunOutInTheSameWords) {
  main.tags = backup.tags = {{10, "#EXT-X-CUE-OUT:8"}, {20, "#EXT-X-CUE-OUT:8"}};
  play(20, 26, 2);
  EXPECT_THAT(markers(), ElementsAre("10 #EXT-X-CUE-OUT:8", "20 #EXT-X-CUE-OUT:8"));
}

TEST_F(CuesAtTakeovers, AreNotRepeatedByABackupWhoseClockIsMinutesAhead) {
  for (int number = 0; number < 36; ++number) {
    constexpr auto kDate = "#EXT-X-PROGRAM-DATE-TIME:2027-01-15T08:{:02}:{:02}.000Z\n";
    main.tags[number] = fmt::format(kDate, number / 30, number % 30 * 2);
    backup.tags[number] = fmt::format(kDate, number / 30 + 2, number % 30 * 2);
  }
  for (Encoder* each : {&main, &backup}) {
    each->tags[10] += "#EXT-X-CUE-OUT:8";
    each->tags[14] += "#EXT-X-CUE-IN";
  }
  play(31, 36);
  EXPECT_THAT(markers(), ElementsAre("10 #EXT-X-CUE-OUT:8", "14 #EXT-X-CUE-IN"));
}

TEST_F(CuesAtTakeovers, AreRepeatedByABackupThatIsFarBehind) {
  main.tags = backup.tags = {{10, "#EXT-X-CUE-OUT:8"}, {14, "#EXT-X-CUE-IN"}};
  play(20, 26, -7);
  EXPECT_KNOWN_ISSUE("lagging-backups-own-cues", markers().size(), /*wanted=*/2U, /*today=*/4U);
}

TEST_F(CuesAtTakeovers, BeginABreakWhenTheLastHasRunOutInTheSameWords) {
  main.tags = backup.tags = {{6, "#EXT-X-CUE-OUT:6"}, {9, "#EXT-X-CUE-OUT:6"}};
  play(8, 14);
  EXPECT_THAT(markers(), ElementsAre("6 #EXT-X-CUE-OUT:6", "9 #EXT-X-CUE-OUT:6"));
}

TEST_F(CuesAtTakeovers, BeginABreakWhereTheLastEndsInTheSameWords) {
  main.tags = backup.tags = {{6, "#EXT-X-CUE-OUT:6"}, {9, "#EXT-X-CUE-IN\n#EXT-X-CUE-OUT:6"}};
  play(8, 14);
  EXPECT_THAT(markers(), ElementsAre("6 #EXT-X-CUE-OUT:6", "9 #EXT-X-CUE-IN", "9 #EXT-X-CUE-OUT:6"));
}

TEST_F(CuesAtTakeovers, AreNotRepeatedByABackupThatLags) {
  main.tags = backup.tags = {{6, "#EXT-X-CUE-OUT:8"}, {10, "#EXT-X-CUE-IN"}, {11, "#EXT-X-CUE-OUT:8"}};
  play(8, 18, -3);
  ASSERT_THAT(listed(0), HasSubstr("m7 | b5 b6"));
  EXPECT_THAT(markers(), ElementsAre("6 #EXT-X-CUE-OUT:8", "13 #EXT-X-CUE-IN", "14 #EXT-X-CUE-OUT:8"));
}

TEST_F(CuesAtTakeovers, AreRepeatedByABackupThatLagsAndHasItsOwnWords) {
  main.tags = {{6, cue(1, true)}};
  backup.tags = {{6, cue(7, true)}};
  play(8, 18, -3);
  EXPECT_KNOWN_ISSUE("lagging-backups-own-cues", markers().size(), /*wanted=*/1U, /*today=*/2U);
}

TEST_F(CuesAtTakeovers, BeginTheNextBreakInTheSameWords) {
  main.tags = backup.tags = {{5, "#EXT-X-CUE-OUT:4"}, {7, "#EXT-X-CUE-IN"}, {9, "#EXT-X-CUE-OUT:4"}};
  play(8, 14);
  EXPECT_THAT(markers(), ElementsAre("5 #EXT-X-CUE-OUT:4", "7 #EXT-X-CUE-IN", "9 #EXT-X-CUE-OUT:4"));
}

// The main states no range, as this rig never seals slots, and so would never forget one.
TEST_F(CuesAtTakeovers, DoNotAnnounceABreakOfLongAgoAgain) {
  for (int number = 0; number < 210; ++number) {
    main.tags[number] =
        fmt::format("#EXT-X-PROGRAM-DATE-TIME:2027-01-15T08:{:02}:{:02}.000Z", number / 30, number % 30 * 2);
  }
  const std::string old = "\n#EXT-X-DATERANGE:ID=\"old\",START-DATE=\"2027-01-15T08:00:08.000Z\",";
  backup.tags = main.tags;
  backup.tags[4] += old + "SCTE35-OUT=0xFC";
  backup.tags[7] += old + "DURATION=6,SCTE35-IN=0xFC";
  backup.tags[5] += "\n#EXT-X-DATERANGE:ID=\"long\",START-DATE=\"2027-01-15T08:00:10.000Z\",DURATION=900";
  play(200, 204);
  ASSERT_THAT(listed(0), HasSubstr("m199 | b200"));
  EXPECT_THAT(markers(), ElementsAre(HasSubstr("200 #EXT-X-DATERANGE:ID=\"long\"")));
}

class LostSound : public testing::Test, public ScriptedRuns {
 protected:
  LostSound() { has_media = true; }

  const timeline::Track& sound() const {
    return *event().tracks[event().master->alternatives.front().track.value_or(0)];
  }
};

TEST_F(LostSound, LeavesItsCueAtItsTime) {
  play("main.1", 0,
       {{"v", "2*4 |2*5"}, {.name = "a", .lengths = "2*4 |2*5", .lost = {4}, .is_packed = true}});
  finish();
  ASSERT_TRUE(sound().at(4).is_silence());
  EXPECT_THAT(markers_of(sound()), ElementsAre("4 #EXT-X-CUE-OUT:30"));
}

TEST_F(LostSound, ThatIsMarkedAsAGapBeforeAnAdsFirstPicturesComeIsSilence) {
  play("main.1", 0,
       {{.name = "v", .lengths = "2*4 |2*5", .delay = 0.2},
        {.name = "a", .lengths = "2*4 |2*5", .gaps = {4}, .is_packed = true}});
  finish();
  EXPECT_TRUE(sound().at(4).is_silence());
}

TEST_F(LostSound, GetsNoSilenceThatIsLongerThanTheTargetDuration) {
  for (const double hole : {2.3, 2.6, 2.8, 3.0, 4.9}) {
    channel = fmt::format("hole{}", std::lround(hole * 10));
    play("main.1", 0,
         {{"v", "2*12"}, {.name = "a", .lengths = "1 2*8", .hole = {4, hole}, .is_packed = true}});
    finish();
    Duration silent{};
    for (Number number = 0; number < 9; ++number) {
      EXPECT_LT(sound().at(number).duration, 2500ms) << hole;
      if (sound().at(number).is_silence()) silent += sound().at(number).duration;
    }
    EXPECT_NEAR(to_seconds(silent), hole, 0.1);
  }
}

// ffmpeg 5.1 lists sound as a variant too, and names no codec for Opus.
class SoundAsAVariant : public LostSound {
 protected:
  static std::string master_with(std::string_view codecs) {
    return fmt::format(
        "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"a\",URI=\"a.m3u8\"\n"
        "#EXT-X-STREAM-INF:BANDWIDTH=2000,RESOLUTION=64x36,AUDIO=\"a\"\nv.m3u8\n"
        "#EXT-X-STREAM-INF:BANDWIDTH=1000{},AUDIO=\"a\"\na.m3u8\n",
        codecs);
  }
};

TEST_F(SoundAsAVariant, DoesNotKeepASourceWithoutPicturesOnAir) {
  for (const std::string_view codecs : {"", ",CODECS=\"iamf\""}) {
    channel = fmt::format("codecs{}", codecs.size());
    master = master_with(codecs);
    play("main.1", 0, {{"v", "2*4"}, {"a", "2*14"}});
    play("backup.1", 0.3, {{"v", "2*14"}, {"a", "2*14"}});
    finish();
    EXPECT_THAT(listing("v"), HasSubstr("| backup.1:v:8.3")) << codecs;
  }
}

TEST_F(SoundAsAVariant, GetsSilenceWhileItIsLost) {
  master = master_with("");
  play("main.1", 0, {{"v", "2*12"}, {.name = "a", .lengths = "2*4", .is_packed = true}});
  finish();
  EXPECT_GE(sound().next, 10U);
  EXPECT_TRUE(sound().newest().is_silence());
}

}  // namespace
}  // namespace tidewave::ingest
