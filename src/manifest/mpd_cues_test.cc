// Each ad cue is in an MPD once, at its time, whatever was lost around it.
#include <gmock/gmock.h>

#include "base/text.h"
#include "manifest/mpd_fixture.h"
#include "support/known_issue.h"

namespace tidewave::timeline {
namespace {

using testing::ElementsAre;

// Of each event: "<period, from 0>:<second in it> <its section, or out or in>".
std::vector<std::string> cues_in(const Fmp4Broadcast& match, Level level = kLevelThree) {
  Event event = match.event();
  event.level = level;
  const std::string text =
      manifest::write_mpd(event, manifest::live_presentation(match.state, event, "north"));
  std::vector<std::string> cues;
  int period = -1;
  for (std::string_view rest = text; !rest.empty();) {
    const std::string line(take_until(rest, '\n'));
    period += line.starts_with("<Period") ? 1 : 0;
    if (!line.starts_with("<Event ")) continue;
    const std::size_t binary = line.find("Binary>");
    const char* plain = line.find("Indicator=\"true") == std::string::npos ? "in" : "out";
    cues.push_back(fmt::format("{}:{} {}", period, std::stoi(line.substr(line.find("Time=") + 6)) / 90'000,
                               binary == std::string::npos ? plain : line.substr(binary + 7, 4)));
  }
  return cues;
}

// Its sections are /DAg and /DAh in base64.
constexpr std::string_view kBreakOut = "SCTE35-OUT=0xFC3020";
constexpr std::string_view kBreakIn = "SCTE35-IN=0xFC3021";

Marker break_of(int start, int length, std::string_view signals) {
  return {fmt::format(R"(#EXT-X-DATERANGE:ID="7",START-DATE="1970-01-01T00:00:{:02}Z",DURATION={},{})", start,
                      length, signals),
          WallTime((start + length) * 1s), "7"};
}

void publish_with(Fmp4Broadcast& match, const Marker& marker) {
  match.publish(1, [&](AddSegment& each) { each.markers = {marker}; });
}

TEST(MpdCues, OneTagCanStateBothEndsOfABreak) {
  for (const int start : {2, 4}) {
    Fmp4Broadcast match;
    publish_with(match, break_of(start, 4, fmt::format("{},{}", kBreakOut, kBreakIn)));
    match.publish(4);
    const std::string end = fmt::format("0:{} /DAh", start + 4);
    EXPECT_THAT(cues_in(match), ElementsAre(fmt::format("0:{} /DAg", start), end));
    EXPECT_THAT(cues_in(match, kLevelThree - 1), ElementsAre(end));
  }
}

TEST(MpdCues, TheTagThatEndsABreakMayRepeatItsStart) {
  for (const bool restarts : {false, true}) {
    Fmp4Broadcast match;
    publish_with(match, break_of(2, 4, kBreakOut));
    if (restarts) match.restart();
    match.publish();
    publish_with(match, break_of(2, 4, fmt::format("{},{}", kBreakOut, kBreakIn)));
    match.publish();
    EXPECT_THAT(cues_in(match), ElementsAre("0:2 /DAg", restarts ? "1:2 /DAh" : "0:6 /DAh"));
  }
}

TEST(MpdCues, OfASkippedDateStandWhereTheNextPeriodBegins) {
  for (const bool is_restated : {false, true}) {
    Fmp4Broadcast match;
    publish_with(match, break_of(6, 10, kBreakOut));
    match.publish();
    match.restart();
    match.publish(3, [&](AddSegment& each) {
      each.date = WallTime(each.number * 2s + 4s);
      if (is_restated && each.number == 3) each.markers = {break_of(6, 11, kBreakOut)};
    });
    EXPECT_THAT(cues_in(match), ElementsAre("1:0 /DAg"));
    EXPECT_THAT(cues_in(match, kLevelThree - 1), ElementsAre());
  }
}

TEST(MpdCues, OfATimeThatIsPlayedAgainAreNotRepeated) {
  for (const int lag : {1, 2}) {
    Fmp4Broadcast match;
    match.publish();
    publish_with(match, break_of(4, 10, kBreakOut));
    match.restart();
    match.publish(4, [&](AddSegment& each) { each.date = WallTime((each.number - lag) * 2s); });
    EXPECT_THAT(cues_in(match), ElementsAre("0:4 /DAg")) << lag;
    EXPECT_THAT(cues_in(match, kLevelThree - 1), testing::SizeIs(2)) << lag;
  }
}

TEST(MpdCues, ThatWereDueBeforeASkippedDateAreNotRepeated) {
  Fmp4Broadcast match;
  publish_with(match, break_of(5, 10, kBreakOut));
  match.publish();
  match.restart();
  match.publish(3, [&](AddSegment& each) { each.date = WallTime(each.number * 2s + 4s); });
  EXPECT_THAT(cues_in(match), ElementsAre("0:5 /DAg"));
}

TEST(MpdCues, EndABreakBeforeItsStartIfTheDatesJumpWithinIt) {
  Fmp4Broadcast match;
  publish_with(match, break_of(2, 6, kBreakOut));
  match.publish(4, [&](AddSegment& each) {
    each.date = WallTime(each.number * 2s + 40s);
    if (each.number == 4) each.markers = {break_of(2, 6, kBreakIn)};
  });
  const std::vector<std::string> cues = cues_in(match);
  ASSERT_THAT(cues, testing::Contains("0:2 /DAg"));
  EXPECT_KNOWN_ISSUE("cue-before-a-jump-of-dates", std::ranges::count(cues, "0:0 /DAh") > 0, /*wanted=*/false,
                     /*today=*/true);
}

TEST(MpdCues, ThatOneRenditionListsLateCountOnce) {
  for (const TrackId late : {TrackId{0}, TrackId{2}, Fmp4Broadcast::kEnglish}) {
    for (const int gaps : {0, 1, 2}) {
      Fmp4Broadcast match;
      for (int round = 0; round < 5; ++round) {
        match.clock += 2s;
        for (TrackId track = 0; track < Fmp4Broadcast::kTracks; ++track) {
          AddSegment segment = match.next_segment(track);
          if (round == (track == late ? std::max(gaps, 1) : 0)) segment.markers = {{"#EXT-X-CUE-OUT:30"}};
          track == late&& round < gaps ? match.commit({match.next_gap(track)}) : match.commit({segment});
        }
      }
      EXPECT_THAT(cues_in(match), ElementsAre(gaps == 0 ? "0:2 out" : "1:0 out")) << late << ' ' << gaps;
    }
  }
}

TEST(MpdCues, EndABreakBesideTheSectionThatBeginsTheNext) {
  const Marker in{"#EXT-X-CUE-IN"};
  const Marker out{"#EXT-X-CUE-OUT:4"};
  const Marker section{"#EXT-OATCLS-SCTE35:/DAg"};
  const auto cues_with = [](const std::vector<Marker>& markers, Level level = kLevelThree) {
    Fmp4Broadcast match;
    match.publish(1, [&](AddSegment& each) { each.markers = markers; });
    return cues_in(match, level);
  };
  EXPECT_THAT(cues_with({in, section, out}), ElementsAre("0:2 /DAg", "0:2 in"));
  EXPECT_THAT(cues_with({in, break_of(2, 4, kBreakOut)}), ElementsAre("0:2 /DAg", "0:2 in"));
  EXPECT_THAT(cues_with({in, section, out}, kLevelThree - 1), ElementsAre("0:2 /DAg"));
  // These sections may be the end itself.
  EXPECT_THAT(cues_with({section, in}), ElementsAre("0:2 /DAg"));
  EXPECT_THAT(cues_with({break_of(0, 2, kBreakIn), in}), ElementsAre("0:2 /DAh"));
}

TEST(MpdCues, InTheSameWordsAtNeighbouringSegmentsAreTwo) {
  Fmp4Broadcast match;
  publish_with(match, {"#EXT-X-CUE-OUT:2"});
  publish_with(match, {"#EXT-X-CUE-OUT:2"});
  EXPECT_THAT(cues_in(match), ElementsAre("0:2 out", "0:4 out"));
}

}  // namespace
}  // namespace tidewave::timeline
