#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/text.h"
#include "timeline/expiry.h"
#include "timeline/gaps.h"
#include "timeline/names.h"
#include "timeline/playlist.h"

namespace tidewave::timeline {
namespace {

using testing::HasSubstr;
using testing::Not;

Object object_of(std::string_view content, Format format = Format::kTs) {
  return {Digest::of(content), static_cast<std::uint32_t>(content.size()), format};
}

// One channel with three variants, of 1, 2 and 3 Mbit/s.
class Broadcast {
 public:
  explicit Broadcast(Policy policy = {.format = kNewestFormat}) {
    commit({OpenEvent{policy}, AddTrack{0}, AddTrack{1}, AddTrack{2}});
    publish_round();
    Master master;
    for (TrackId id = 0; id < 3; ++id) {
      master.variants.push_back(
          {id, (id + 1) * 1'000'000UL, fmt::format("BANDWIDTH={}000000,AUDIO=\"a\"", id + 1)});
    }
    commit({SetMaster{master}});
  }

  using What = decltype(Change::what);
  Result<State> attempt(const std::vector<What>& whats) const {
    std::vector<Change> changes;
    changes.reserve(whats.size());
    for (const What& what : whats) changes.push_back({"match", what});
    return state.apply(state.next_entry(clock, {}, changes));
  }
  void commit(const std::vector<What>& whats) { state = attempt(whats).value(); }

  AddSegment next_segment(TrackId track, Duration duration = 2s) const {
    const Number number = event().tracks[track]->next;
    return {track, number, object_of(fmt::format("{}/{}", track, number)), duration, WallTime(number * 2s)};
  }
  void publish_round() {
    clock += 2s;
    for (TrackId id = 0; id < 3; ++id) commit({next_segment(id)});
  }
  void expire() { state = state.apply(state.next_entry(clock, {}, due_expiry(state, clock))).value(); }

  const Event& event() const { return state.channel("match")->newest(); }
  std::string playlist(const View& view, bool delta = false) const {
    return write_media_playlist(event(), view, delta);
  }
  std::string name(TrackId track, Number number) const {
    return ObjectName::of(track, number, shown_at(event(), track, number).object).text();
  }

  State state;
  StreamClock clock{};
};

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
  EXPECT_FALSE(match.attempt({AddDiscontinuity{0}}));
  EXPECT_FALSE(match.attempt({AddStandIn{0, 1, 1}}));
  EXPECT_FALSE(match.attempt({OpenEvent{}}));
  match.commit({EndEvent{}});
  EXPECT_FALSE(match.attempt({match.next_segment(0)}));
  EXPECT_FALSE(match.attempt({OpenEvent{{.delta = 1s}}}));
  EXPECT_TRUE(match.attempt({OpenEvent{}}));
}

TEST(State, SnapshotRestoresTheStateAndIsChecked) {
  Broadcast match;
  match.commit({SetCeiling{"north", 1}});
  match.publish_round();
  std::string snapshot = match.state.snapshot();
  const State restored = State::from_snapshot(snapshot).value();
  EXPECT_EQ(restored.chain(), match.state.chain());
  EXPECT_EQ(write_media_playlist(restored.channel("match")->newest(), {2, "north"}),
            match.playlist({2, "north"}));
  snapshot[40] ^= 1;
  EXPECT_FALSE(State::from_snapshot(snapshot));
}

TEST(MediaPlaylist, SlidesAndCountsDiscontinuities) {
  Broadcast match;
  match.commit({AddDiscontinuity{1}});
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
  match.commit({AddDiscontinuity{1}, segment});
  EXPECT_THAT(match.playlist({0}),
              HasSubstr("DISCONTINUITY\n#EXT-X-PROGRAM-DATE-TIME:1970-01-01T00:01:02.000Z\n"));
}

TEST(MediaPlaylist, KeepsTheFormOfGapsInAnEventOfTheFirstRelease) {
  Broadcast match(Policy{});
  match.commit({AddStandIn{0, 1, std::nullopt, 2s}, AddDiscontinuity{2}});
  const std::string name = "0-1-0000000000000000.ts";
  EXPECT_THAT(match.playlist({0}), testing::EndsWith("#EXT-X-GAP\n#EXTINF:2.000,\n" + name + "\n"));
  EXPECT_FALSE(gap_body(match.event(), *ObjectName::parse(name)));
  EXPECT_FALSE(locate(match.event(), *ObjectName::parse(name)));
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
    EXPECT_EQ(playlist_version(match.event(), {0})->next, number < 7 ? 3 : number + 1);
  }
}

TEST(MediaPlaylist, RepeatsTheLastSegmentOfATrackThatARestartLeftAWholeSegmentShort) {
  Broadcast match;
  match.commit({AddStandIn{0, 1, std::nullopt, 2s}, AddStandIn{1, 1, std::nullopt, 300ms},
                match.next_segment(2), AddDiscontinuity{2}});
  match.publish_round();
  const Object last = match.event().tracks[0]->at(0).object;
  const ObjectName again = ObjectName::of(0, 1, last);
  EXPECT_THAT(match.playlist({0}), HasSubstr("Z\n#EXTINF:2.000,\n" + again.text()));
  EXPECT_EQ(locate(match.event(), again)->object, last);
  EXPECT_THAT(match.playlist({1}), HasSubstr("#EXT-X-GAP\n#EXTINF:0.300,\n"));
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
  const std::string lowered = match.playlist({2, "north"});
  EXPECT_THAT(lowered, HasSubstr(match.name(2, 0)));
  EXPECT_THAT(lowered, HasSubstr(match.name(1, 1)));
  EXPECT_THAT(lowered, HasSubstr(match.name(2, 2)));
  EXPECT_THAT(match.playlist({2, "south"}), HasSubstr(match.name(2, 1)));
}

TEST(MediaPlaylist, RepeatsInitKeyAndOpenDateRangeAfterSliding) {
  Broadcast match;
  const Decoding decoding{
      object_of("init", Format::kInit), {}, {{"METHOD=AES-128", object_of("k", Format::kKey)}}};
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
  EXPECT_THAT(text, HasSubstr("BANDWIDTH=1000000,AUDIO=\"a\",PATHWAY-ID=\"A\"\ns/0.m3u8\n"));
  EXPECT_THAT(text, HasSubstr("BANDWIDTH=1000000,AUDIO=\"p1-a\",PATHWAY-ID=\"B\"\nhttp://b/0.m3u8\n"));
  EXPECT_THAT(text, Not(HasSubstr("BANDWIDTH=2")));
}

// The last entries of 48 kHz sound, dated as ffmpeg does it, with an outage of 0.5 s before the last.
std::string dated_sound(bool dates_add_up) {
  Broadcast match({.live_window = 8s, .format = dates_add_up ? kNewestFormat : kFirstFormat});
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

TEST(MediaPlaylist, DatesAndDurationsAddUpExceptAtAJumpOrInAnEventOfTheFirstRelease) {
  EXPECT_EQ(dated_sound(true), "12.005Z2.005,14.010Z2.005,16.015Z2.006,18.521Z2.005,");
  EXPECT_EQ(dated_sound(false), "12.005Z2.005,14.010Z2.005,16.016Z2.005,18.521Z2.005,");
}

TEST(MediaPlaylist, WholeMillisecondsStayAsThePackagerSentThem) {
  Broadcast match({.format = kNewestFormat});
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

RC_GTEST_PROP(ObjectName, HasOneSpelling,
              (TrackId track, Number number, std::uint64_t checksum, bool shared)) {
  const ObjectName name{track, shared ? std::nullopt : std::optional(number), checksum, Format::kMp4};
  std::string text = name.text();
  RC_ASSERT(ObjectName::parse(text) == name);
  text.insert(*rc::gen::inRange<std::size_t>(0, text.size()), 1, *rc::gen::elementOf(std::string("0Aa-+.x")));
  const auto other = ObjectName::parse(text);
  RC_ASSERT((!other || other->text() == text));
}

void take_random_step(Broadcast& match) {
  const auto track = *rc::gen::inRange<TrackId>(0, 3);
  const Number number = match.event().tracks[track]->next;
  const int choice = *rc::gen::resize(100, rc::gen::inRange(0, 12));
  match.clock += 3s;
  if (choice == 0) return match.commit({SetCeiling{"north", *rc::gen::element(0UL, 1UL, 2'000'000UL)}});
  if (choice == 1) return match.commit({AddDiscontinuity{match.event().frontier()}});
  if (choice == 2) return match.commit({AddStandIn{track, number, std::nullopt, 2s}});
  if (choice == 3) return match.expire();
  const auto stood_in = match.attempt({AddStandIn{track, number, static_cast<TrackId>((track + 1) % 3)}});
  if (choice == 4 && stood_in) {
    match.state = *stood_in;
  } else {
    match.commit({match.next_segment(track, *rc::gen::element(500ms, 2000ms, 6000ms))});
  }
}

// The lines of each entry, by number.
std::map<Number, std::string> entries_of(const Event& event, const View& view) {
  const std::string text = write_media_playlist(event, view);
  std::string_view rest = std::string_view(text).substr(text.find("#EXT-X-DISCONTINUITY-SEQUENCE"));
  take_until(rest, '\n');
  std::map<Number, std::string> entries;
  for (Number number = first_listed(event, view); !rest.empty();) {
    const std::string_view line = take_until(rest, '\n');
    entries[number].append("\n").append(line);
    if (!line.starts_with('#')) ++number;
  }
  return entries;
}

RC_GTEST_PROP(MediaPlaylist, NeverGoesBackwardsAndListsOnlyWhatCanBeFetched, ()) {
  Broadcast match({.live_window = 6s, .rewind_window = 0s, .retention = 0s, .format = kNewestFormat});
  const View view{2, "north"};
  for (int step = 0; step < 200; ++step) {
    const State earlier = match.state;
    const Event& before = earlier.channel("match")->newest();
    take_random_step(match);
    const Event& after = match.event();
    const PlaylistVersion was = *playlist_version(before, view);
    const PlaylistVersion is = *playlist_version(after, view);
    RC_ASSERT(is >= was);
    RC_ASSERT(first_listed(after, view) >= first_listed(before, view));
    RC_ASSERT((is != was || write_media_playlist(after, view) == write_media_playlist(before, view)));
    const auto earlier_entries = entries_of(before, view);
    for (const auto& [number, lines] : entries_of(after, view)) {
      RC_ASSERT((number >= was.next || earlier_entries.at(number) == lines));
      const ObjectName name = ObjectName::parse(lines.substr(lines.rfind('\n') + 1)).value();
      RC_ASSERT((locate(after, name) || gap_body(after, name)));
    }
  }
  RC_ASSERT(State::from_snapshot(match.state.snapshot()).has_value());
}

}  // namespace
}  // namespace tidewave::timeline
