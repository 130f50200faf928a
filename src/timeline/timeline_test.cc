#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/text.h"
#include "timeline/broadcast_fixture.h"

namespace tidewave::timeline {
namespace {

using testing::HasSubstr;
using testing::Not;

TEST(State, RefusesForksAndEntriesOutOfPlace) {
  const Broadcast ours;
  const State fork = State().apply(State().next_entry(1s, {}, {})).value();
  const State other = State().apply(State().next_entry(2s, {}, {})).value();
  EXPECT_THAT(other.apply(fork.next_entry(3s, {}, {})).error().message, HasSubstr("fork"));
  EXPECT_FALSE(ours.state.apply(fork.next_entry(3s, {}, {})));
  EXPECT_FALSE(other.apply(other.next_entry(1s, {}, {})));
}

TEST(State, RefusesChangesThatWouldAlterAListedEntry) {
  Broadcast match;
  AddSegment again = match.next_segment(0);
  again.number = 0;
  EXPECT_FALSE(match.attempt({again}));
  again.placement.discontinuity_sequence = 1;
  EXPECT_FALSE(match.attempt({again}));
  EXPECT_FALSE(match.attempt({AddStandIn{0, 1, 1}}));
  EXPECT_FALSE(match.attempt({OpenEvent{}}));
  match.commit({EndEvent{}});
  EXPECT_FALSE(match.attempt({match.next_segment(0)}));
  EXPECT_TRUE(match.attempt({OpenEvent{}}));
}

TEST(State, AChangeHasTheSameEffectOnItsChannelAlone) {
  Broadcast match;
  match.publish_round();
  State whole = match.state;
  State merged = match.state;
  const std::string before = match.state.snapshot();
  for (const Change& change : std::vector<Change>{{"other", OpenEvent{}},
                                                  {"match", match.next_segment(0)},
                                                  {"", SetCeiling{"north", 1}},
                                                  {"match", TakeDown{}}}) {
    whole = whole.preview(whole.clock(), change).value();
    const State part = merged.only(change.channel).preview(whole.clock(), change).value();
    EXPECT_LE(part.channels().size(), 1U);
    merged = std::move(merged).with(change.channel, part);
    EXPECT_EQ(merged.snapshot(), whole.snapshot());
    EXPECT_EQ(match.state.snapshot(), before);
  }
}

TEST(State, SnapshotRestoresTheStateAndIsChecked) {
  Broadcast match;
  match.commit({SetCeiling{"north", 1}});
  match.publish_round();
  std::string snapshot = match.state.snapshot();
  const State restored = State::from_snapshot(snapshot).value();
  EXPECT_EQ(restored.chain(), match.state.chain());
  EXPECT_EQ(write_media_playlist(restored.channel("match")->newest(), {2, restored.site("north")}),
            match.playlist({2, match.state.site("north")}));
  snapshot[40] ^= 1;
  EXPECT_FALSE(State::from_snapshot(snapshot));
}

TEST(MediaPlaylist, SlidesAndCountsDiscontinuities) {
  Broadcast match;
  ++match.discontinuity_sequence;
  for (int round = 0; round < 15; ++round) match.publish_round();
  EXPECT_THAT(match.playlist({0}),
              HasSubstr("SEQUENCE:1\n#EXT-X-DISCONTINUITY-SEQUENCE:0\n#EXT-X-DISCONTINUITY\n"
                        "#EXT-X-PROGRAM-DATE-TIME:1970-01-01T00:00:02.000Z\n#EXTINF:2.000,\n"));
  match.publish_round();
  EXPECT_THAT(match.playlist({0}), HasSubstr("SEQUENCE:2\n#EXT-X-DISCONTINUITY-SEQUENCE:1\n#EXT-X-PROGRAM"));
  EXPECT_THAT(match.playlist({.rewind = true}), HasSubstr("MEDIA-SEQUENCE:0\n"));
  EXPECT_THAT(match.playlist({0}, true), HasSubstr("#EXT-X-SKIP:SKIPPED-SEGMENTS=9\n"));
}

TEST(MediaPlaylist, DatesTheEntryAfterAnOutage) {
  Broadcast match;
  AddSegment segment = match.next_segment(0);
  segment.date = WallTime(62s);
  segment.placement.discontinuity_sequence = 1;
  match.commit({segment});
  EXPECT_THAT(match.playlist({0}),
              HasSubstr("DISCONTINUITY\n#EXT-X-PROGRAM-DATE-TIME:1970-01-01T00:01:02.000Z\n"));
}

TEST(MediaPlaylist, EndsAtOnceThoughAGapIsHeld) {
  Broadcast match;
  match.commit({AddStandIn{0, 1, std::nullopt, 2s}, EndEvent{}});
  EXPECT_THAT(match.playlist({0}), testing::EndsWith(match.name(0, 0) + "\n#EXT-X-ENDLIST\n"));
}

TEST(MediaPlaylist, ListsAFewGapsOnlyWithTheSegmentThatFollowsThem) {
  Broadcast match;
  const std::string before = match.playlist({0});
  match.commit({AddStandIn{0, 1, std::nullopt, 2s}});
  EXPECT_EQ(match.playlist({0}), before);
  match.commit({match.next_segment(0)});
  EXPECT_THAT(match.playlist({0}), HasSubstr("#EXT-X-GAP\n#EXTINF:2.000,\n" + match.name(0, 1)));
  EXPECT_EQ(gap_body(match.event(), *ObjectName::parse(match.name(0, 1))), "");
  EXPECT_FALSE(gap_body(match.event(), *ObjectName::parse(match.name(0, 2))));

  for (Number number = 3; number < 10; ++number) {
    match.commit({AddStandIn{0, number, std::nullopt, 2s}});
    EXPECT_EQ(playlist_version(match.event(), {0})->next, number < 6 ? 3 : number + 1);
  }
}

TEST(MediaPlaylist, ListsDeclaredGapsAtOnceWithTheirOwnDatesAndMarkers) {
  Broadcast match;
  for (Number number = 1; number <= 6; ++number) {
    match.commit({AddStandIn{0, number, std::nullopt, 2s, true, WallTime(number * 3s), {{"#EXT-X-CUE-IN"}}}});
    EXPECT_EQ(playlist_version(match.event(), {0})->next, number + 1);
  }
  EXPECT_THAT(match.playlist({0}), testing::EndsWith(":18.000Z\n#EXT-X-CUE-IN\n#EXT-X-GAP\n#EXTINF:2.000,\n" +
                                                     match.name(0, 6) + "\n"));
}

TEST(MediaPlaylist, ListsAClosingSegmentOnlyWithTheEndOrWhatFollows) {
  Broadcast match;
  for (TrackId id = 0; id < 2; ++id) {
    AddSegment last = match.next_segment(id, 600ms);
    last.placement.closing = true;
    match.commit({last});
    EXPECT_EQ(playlist_version(match.event(), {id})->next, 1);
  }
  AddSegment restarted = match.next_segment(0);
  restarted.placement.discontinuity_sequence = 1;
  match.commit({restarted});
  EXPECT_THAT(match.playlist({0}), HasSubstr(match.name(0, 1) + "\n#EXT-X-DISCONTINUITY\n"));
  match.commit({EndEvent{}});
  EXPECT_THAT(match.playlist({1}), testing::EndsWith(match.name(1, 1) + "\n#EXT-X-ENDLIST\n"));
}

// What TARGETDURATION says after each of these segments.
std::string targets(std::initializer_list<int> seconds) {
  Broadcast match;
  std::string all;
  for (const int each : seconds) {
    match.commit({match.next_segment(0, std::chrono::seconds(each))});
    const std::string text = match.playlist({0});
    all += text.at(text.find("TARGETDURATION:") + 15);
  }
  return all;
}

TEST(MediaPlaylist, RaisesTheTargetDurationOnceWhenSegmentsKeepExceedingIt) {
  EXPECT_EQ(targets({2, 6, 6, 6, 9, 9, 9}), "2266666");
  EXPECT_EQ(targets({4, 2, 4, 2, 4, 2}), "222244");
  EXPECT_EQ(targets({2, 6, 2, 2, 7, 2}), "222222");
}

TEST(MediaPlaylist, RepeatsTheLastSegmentOfATrackThatARestartLeftAWholeSegmentShort) {
  Broadcast match;
  match.commit(
      {AddStandIn{0, 1, std::nullopt, 2s}, AddStandIn{1, 1, std::nullopt, 300ms}, match.next_segment(2)});
  ++match.discontinuity_sequence;
  match.publish_round();
  const Object last = match.event().tracks[0]->at(0).object;
  const ObjectName again = ObjectName::of(0, 1, last);
  EXPECT_THAT(match.playlist({.stops_at_gaps = true}), HasSubstr("Z\n#EXTINF:2.000,\n" + again.text()));
  EXPECT_EQ(locate(match.event(), again)->object, last);
  EXPECT_THAT(match.playlist({.track = 1, .stops_at_gaps = true}), HasSubstr("#EXT-X-GAP\n#EXTINF:0.300,\n"));
}

TEST(MediaPlaylist, ListsLostSubtitlesAtOnceAsASegmentWithNoCues) {
  Broadcast match;
  AddSegment subtitles = match.next_segment(0);
  subtitles.object.format = Format::kVtt;
  match.commit({subtitles, AddStandIn{0, 2, std::nullopt, 2s}});
  EXPECT_THAT(match.playlist({0}), HasSubstr("Z\n#EXTINF:2.000,\n" + match.name(0, 2)));
  EXPECT_EQ(gap_body(match.event(), *ObjectName::parse(match.name(0, 2))), "WEBVTT\n\n");
  EXPECT_EQ(match.name(0, 2), ObjectName::of(0, 2, object_of("WEBVTT\n\n", Format::kVtt)).text());
}

TEST(MediaPlaylist, LowersOnlyNewEntriesOfOneSite) {
  Broadcast match;
  match.commit({SetCeiling{"north", 2'500'000}});
  match.publish_round();
  match.commit({SetCeiling{"north", 0}});
  match.publish_round();
  const std::string lowered = match.playlist({2, match.state.site("north")});
  EXPECT_THAT(lowered, HasSubstr(match.name(2, 0)));
  EXPECT_THAT(lowered, HasSubstr(match.name(1, 1)));
  EXPECT_THAT(lowered, HasSubstr(match.name(2, 2)));
  EXPECT_THAT(match.playlist({2, match.state.site("south")}), HasSubstr(match.name(2, 1)));
}

TEST(MediaPlaylist, RepeatsInitKeyAndOpenDateRangeAfterSliding) {
  Broadcast match;
  const Decoding decoding{object_of("init", Format::kInit), {}, {{object_of("k", Format::kKey), "AES-128"}}};
  for (int round = 1; round <= 40; ++round) {
    AddSegment segment = match.next_segment(0);
    segment.decoding = decoding;
    if (round == 1) segment.markers = {{"#EXT-X-DATERANGE:ID=\"ad\"", WallTime(40s), "ad"}};
    match.commit({segment});
    EXPECT_EQ(match.playlist({0}).find("ID=\"ad\"") != std::string::npos, round < 34) << round;
  }
  const std::string init = ObjectName::of(0, {}, *decoding.init).text();
  EXPECT_THAT(match.playlist({0}),
              HasSubstr("#EXT-X-MAP:URI=\"" + init + "\"\n#EXT-X-KEY:METHOD=AES-128,URI=\"0-x-"));
  EXPECT_EQ(locate(match.event(), *ObjectName::parse(init))->object, *decoding.init);
}

TEST(MasterPlaylist, ShortensTheLadderAndSeparatesPathways) {
  const Broadcast match;
  const std::string text =
      write_master_playlist(*match.event().master, {{{"A", "s/"}, {"B", "http://b/"}}, 1});
  EXPECT_THAT(
      text,
      HasSubstr("BANDWIDTH=1000000,AUDIO=\"a\",PATHWAY-ID=\"A\",STABLE-VARIANT-ID=\"track-0\"\ns/0.m3u8\n"));
  EXPECT_THAT(text, HasSubstr("BANDWIDTH=1000000,AUDIO=\"p1-a\",PATHWAY-ID=\"B\",STABLE-VARIANT-ID=\"track-"
                              "0\"\nhttp://b/0.m3u8\n"));
  EXPECT_THAT(text, Not(HasSubstr("BANDWIDTH=2")));
}

// The last entries of 48 kHz sound, dated as ffmpeg does it, with an outage of 0.5 s before the last.
std::string dated_sound() {
  Broadcast match({.live_window = 8s});
  for (const Duration date : {10'000ms, 12'005ms, 14'010ms, 16'016ms, 18'521ms}) {
    AddSegment segment = match.next_segment(0, 2'005'333us);
    segment.date = WallTime(date);
    match.commit({segment});
  }
  const std::string text = match.playlist({0});
  std::string times;
  for (std::string_view rest = text; !rest.empty();) {
    const std::string_view line = take_until(rest, '\n');
    if (line.starts_with("#EXTINF") || line.ends_with('Z')) times += line.substr(line.rfind(':') + 1);
  }
  return times;
}

TEST(MediaPlaylist, DatesAndDurationsAddUpExceptAtAJump) {
  EXPECT_EQ(dated_sound(), "12.005Z2.005,14.010Z2.005,16.015Z2.006,18.521Z2.005,");
}

TEST(MediaPlaylist, WholeMillisecondsStayAsThePackagerSentThem) {
  Broadcast match;
  for (const Duration date : {10'000ms, 12'001ms}) {
    AddSegment segment = match.next_segment(0);
    segment.date = WallTime(date);
    match.commit({segment});
  }
  EXPECT_THAT(match.playlist({0}), HasSubstr(":12.001Z\n#EXTINF:2.000,"));
}

TEST(Expiry, KeepsASegmentForItsRetentionAndAsTheRfcAsks) {
  // Ten minutes on a clock that runs 10% fast are eleven.
  for (const auto& [rewind, kept] : {std::pair(0s, 660s), std::pair(600s, 1202s)}) {
    Broadcast match({.rewind_window = rewind});
    while (match.event().tracks[0]->has(0)) {
      match.publish_round();
      match.expire();
    }
    EXPECT_GE(match.clock - 2s, kept);
    EXPECT_LE(match.clock - 2s, kept + 20s);
  }
}

TEST(Expiry, SegmentsOfNoLengthSlideOutAndExpire) {
  Broadcast match({.live_window = 6s, .rewind_window = 0s, .retention = 1s});
  for (int round = 0; round < 1000; ++round) {
    match.clock += 2s;
    match.commit({match.next_segment(0, 0s), match.next_segment(1, 0s), match.next_segment(2, 0s)});
    match.expire();
  }
  EXPECT_EQ(first_listed(match.event(), {0}), 401U);
  EXPECT_GT(match.event().tracks[0]->first, 380U);
}

TEST(Expiry, KeepsAPausedStreamAndForgetsAnEndedOne) {
  Broadcast match;
  match.clock += 1h;
  match.expire();
  EXPECT_TRUE(match.event().tracks[0]->has(0));
  match.commit({EndEvent{}});
  match.clock += 1h;
  match.expire();
  EXPECT_EQ(match.state.channel("match"), nullptr);
}

// Sound in 1.5 s segments beside pictures in 2 s and subtitles in 6 s.
TEST(Expiry, TrimsEachFamilyByItself) {
  Broadcast match({.rewind_window = 0s, .retention = 60s});
  constexpr std::array<Duration, 3> kDurations = {2s, 1500ms, 6s};
  for (; match.clock < 1h; match.clock += 500ms) {
    for (TrackId id = 0; id < 3; ++id) {
      if (match.clock % kDurations[id] != 0s) continue;
      AddSegment segment = match.next_segment(id, kDurations[id]);
      segment.placement.family = id;
      match.commit({segment});
    }
    if (match.clock % 5s == 0s) match.expire();
  }
  for (TrackId id = 0; id < 3; ++id) {
    const Track& track = *match.event().tracks[id];
    EXPECT_GE((track.next - track.first) * kDurations[id], 66s) << id;
    EXPECT_LE((track.next - track.first) * kDurations[id], 120s) << id;
  }
}

RC_GTEST_PROP(ObjectName, HasOneSpelling,
              (TrackId track, Number number, std::uint64_t checksum, bool shared)) {
  const ObjectName name{track, shared ? std::nullopt : std::optional(number), checksum, Format::kMp4};
  std::string text = name.text();
  RC_ASSERT(ObjectName::parse(text) == name);
  text.insert(*rc::gen::inRange<std::size_t>(0, text.size()), 1, *rc::gen::elementOf(std::string("0Aa-+.x")));
  const auto other = ObjectName::parse(text);
  RC_ASSERT((!other || other->text() == text));
}

}  // namespace
}  // namespace tidewave::timeline
