#include "timeline/archive.h"

#include <gmock/gmock.h>

#include "manifest/excerpts.h"
#include "timeline/archive_fixture.h"
#include "timeline/random_broadcast_fixture.h"

namespace tidewave::timeline {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;

constexpr SealRule kEager{.margin = 0s, .slots = 1, .pages = 1};
constexpr View kRewind{.track = 2, .rewind = true};

void seal_all(Broadcast& match, TestArchive& archive) {
  while (const auto seal = archive.next_seal(match.state, match.event())) match.commit({*seal});
}

std::string text_of(const Event& event, TestArchive& archive, const View& view,
                    std::optional<TimeRange> range = {}, bool delta = false) {
  const auto part = manifest::excerpt_for(event, view, range, archive.source());
  return part ? write_media_playlist(part->event, part->view, delta) : "";
}

TimeRange between(Duration start, Duration end) {
  return {WallTime(start), WallTime(end)};
}

// Every name that a playlist of the event may show.
std::vector<ObjectName> names_in(const Event& event) {
  std::vector<ObjectName> names;
  for (TrackId id = 0; id < 3; ++id) {
    for (Number number = event.tracks[id]->first; number < event.tracks[id]->next; ++number) {
      for (const Repeats repeats : {Repeats::kNever, Repeats::kAlways})
        names.push_back(ObjectName::of(id, number, shown_at(event, id, number, repeats).object));
      if (const auto& decoding = event.tracks[id]->at(number).decoding)
        decoding->for_each_object(
            [&](const Object& object) { names.push_back(ObjectName::of(id, {}, object)); });
    }
  }
  return names;
}

RC_GTEST_PROP(Archive, SealingChangesNoPlaylistAndNoObject, ()) {
  RandomBroadcast match(
      {.live_window = 6s, .rewind_window = one_of(50s, 500s), .retention = 1h, .awaits_release = one_in(2)});
  for (int step = 0; step < 300; ++step) match.step();
  if (one_in(3)) match.commit({EndEvent{}});
  const Broadcast unsealed = match;
  TestArchive archive;
  archive.rule = kEager;
  archive.rule.lasting_range_bytes = one_of(kEager.lasting_range_bytes, 1000UL, 0UL);
  // A margin that shrinks gives a page for every few slots.
  for (archive.rule.margin = 160s; archive.rule.margin >= 0s; archive.rule.margin -= 4s)
    seal_all(match, archive);
  RC_PRE(match.event().archive != nullptr);

  View view = one_of(View{2}, View{.track = 2, .keeps_its_init = true}, View{.track = 1, .skips_gaps = true});
  view.site = match.state.site(view.keeps_its_init ? "" : "north");
  RC_ASSERT(match.playlist(view) == unsealed.playlist(view));
  view.rewind = true;
  RC_ASSERT(text_of(match.event(), archive, view) == unsealed.playlist(view));
  for (Duration start = 1s; start < 160s; start += 23s) {
    const TimeRange range = between(start, start + one_of(1s, 20s, 500s));
    RC_ASSERT(text_of(match.event(), archive, view, range) ==
              text_of(unsealed.event(), archive, view, range));
  }
  for (const ObjectName& name : names_in(unsealed.event())) {
    const std::optional<Located> was = locate(unsealed.event(), name);
    const Archived found = find_archived(match.event(), name, archive.source());
    const std::optional<Located> is = found.located ? found.located : locate(match.event(), name);
    RC_ASSERT(is.has_value() == was.has_value());
    if (is && was)
      RC_ASSERT((is->object == was->object && (!name.number || is->behind_live == was->behind_live)));
    RC_ASSERT(gap_body(found.excerpt, name) == gap_body(unsealed.event(), name));
  }
}

RC_GTEST_PROP(Archive, PlaylistsNeverGoBackwardsWhilePagesComeAndGoAndTheWindowGrows, ()) {
  RandomBroadcast match(
      {.live_window = 6s, .rewind_window = 40s, .retention = 0s, .awaits_release = one_in(2)});
  TestArchive archive;
  archive.rule = kEager;
  const auto range = one_in(2) ? std::optional(between(1s, one_of(60s, 130s))) : std::nullopt;
  Copy earlier;
  bool had_ended = false;
  for (int step = 0; step < 300; ++step) {
    match.step();
    if (one_in(100)) match.commit({GrowWindow{match.event().policy.rewind_window + 20s}});
    seal_all(match, archive);
    const std::string text = text_of(match.event(), archive, {2, match.state.site("north"), true}, range);
    if (text.empty()) continue;
    const Copy now = read(text).value_or(Copy());
    RC_ASSERT(text.ends_with("#EXT-X-ENDLIST\n") >= had_ended);
    had_ended = text.ends_with("#EXT-X-ENDLIST\n");
    if (!earlier.items.empty()) {
      const Number last = earlier.items.rbegin()->first;
      RC_ASSERT(now.items.begin()->first >= earlier.items.begin()->first);
      RC_ASSERT(now.items.rbegin()->first >= last);
      for (const auto& [number, item] : now.items)
        RC_ASSERT((number > last || earlier.items.at(number) == item));
    }
    earlier = now;
  }
}

RC_GTEST_PROP(Archive, ARewindDeltaSkipsDiscontinuitiesAndEveryPlayerStillCountsThem, ()) {
  RandomBroadcast match({.rewind_window = 60s});
  Copy earlier;
  for (int step = 0; step < 150; ++step) {
    match.step();
    const Copy whole = read(match.playlist(kRewind)).value_or(Copy());
    for (const Player player : {Player::kExoPlayer, Player::kHlsJs, Player::kShaka}) {
      const std::string delta = match.playlist(
          {.track = 2, .rewind = true, .misses_skipped_breaks = player != Player::kExoPlayer}, true);
      if (const auto merged = read(delta, earlier, player)) RC_ASSERT(*merged == whole);
    }
    earlier = whole;
  }
}

TEST(Archive, AnAdBreakDoesNotLengthenARewindDelta) {
  Broadcast match;
  for (int round = 1; round < 120; ++round) {
    if (round == 3) ++match.discontinuity_sequence;
    match.publish_round();
  }
  EXPECT_THAT(match.playlist(kRewind, true), HasSubstr("#EXT-X-SKIP:SKIPPED-SEGMENTS=114\n"));
}

TEST(Archive, ManyLongDateRangesAreNotRepeatedInEveryPageAndOutliveTheirOwn) {
  constexpr std::size_t kRanges = 60;
  constexpr std::size_t kLength = 4000;
  Broadcast match({.retention = 12h});
  std::vector<Marker> ranges;
  ranges.reserve(kRanges);
  for (std::size_t id = 0; id < kRanges; ++id)
    ranges.push_back({fmt::format("#EXT-X-DATERANGE:ID=\"{}\",X-A={:0{}}", id, 0, kLength),
                      WallTime(id % 2 == 0 ? 30min : 10h), std::to_string(id)});
  for (TrackId track = 0; track < 3; ++track) {
    AddSegment segment = match.next_segment(track);
    segment.markers = ranges;
    match.commit({segment});
  }
  while (match.clock < 2h) match.publish_round();
  const Broadcast unsealed = match;
  TestArchive archive;
  for (archive.rule.margin = 2h; archive.rule.margin > 0s; archive.rule.margin -= 1min)
    seal_all(match, archive);
  ASSERT_GT(match.event().pages().front().level, 0);
  const auto is_large = [&](const auto& page) { return page.second.size() > kRanges * kLength; };
  EXPECT_EQ(std::ranges::count_if(archive.bytes, is_large), 2);

  match.commit({ForgetPages{match.event().id, 1}});
  EXPECT_TRUE(
      find_archived(match.event(), ObjectName::of(1, 400, object_of("1/400")), archive.source()).located);
  EXPECT_EQ(archive.reads.size(), 2);
  for (const TimeRange range : {between(15min, 16min), between(40min, 41min), between(15min, 3h)}) {
    const std::string text = text_of(match.event(), archive, kRewind, range);
    EXPECT_GT(text.size(), kRanges * kLength / 2);
    EXPECT_TRUE(text == text_of(unsealed.event(), archive, kRewind, range));
  }
}

class LongEvent : public testing::Test {
 protected:
  void run_for(Duration span) {
    for (const StreamClock end = match.clock + span; match.clock < end;) {
      match.publish_round();
      if (match.clock % 20s != 0s) continue;
      seal_all(match, archive);
      match.expire();
    }
  }

  Broadcast match{{.retention = 12h}};
  TestArchive archive;
};

TEST_F(LongEvent, TheStateHardlyGrows) {
  run_for(80min);
  const std::size_t early = match.state.snapshot().size();
  run_for(8h);
  EXPECT_LT(match.state.snapshot().size(), early * 3 / 2);
  EXPECT_LT(match.state.snapshot().size(), 60'000);
  EXPECT_EQ(match.event().oldest_number(0), 0);
}

TEST_F(LongEvent, ASegmentOrAClipReadsOnlyItsOwnPages) {
  run_for(3h);
  const ObjectName name = ObjectName::of(1, 80, object_of("1/80"));
  EXPECT_TRUE(find_archived(match.event(), name, archive.source()).located);
  EXPECT_EQ(archive.reads.size(), 2);

  const std::string clip = text_of(match.event(), archive, kRewind, between(161s, 166s));
  EXPECT_THAT(clip, HasSubstr("#EXT-X-START:TIME-OFFSET=0.001\n#EXT-X-MEDIA-SEQUENCE:80\n"));
  EXPECT_THAT(clip, EndsWith(ObjectName::of(2, 82, object_of("2/82")).text() + "\n#EXT-X-ENDLIST\n"));
  EXPECT_EQ(archive.reads.size(), 2);

  archive.reads.clear();
  EXPECT_FALSE(find_archived(match.event(), ObjectName::of(1, {}, object_of("no such key")), archive.source())
                   .located);
  EXPECT_TRUE(archive.reads.empty());
}

TEST_F(LongEvent, ARangeEndsOnlyWhenASegmentOrTheEndClosesIt) {
  run_for(200s);
  const auto text_until = [&](Duration end) {
    return text_of(match.event(), archive, kRewind, between(10s, end));
  };
  match.clock += 1h;
  match.commit({});
  EXPECT_THAT(text_until(203s), Not(HasSubstr("ENDLIST")));
  match.publish_round();
  EXPECT_THAT(text_until(203s), EndsWith("ENDLIST\n"));
  EXPECT_THAT(text_until(300s), Not(HasSubstr("ENDLIST")));
  match.commit({EndEvent{}});
  EXPECT_THAT(text_until(300s), EndsWith("ENDLIST\n"));
}

TEST_F(LongEvent, PagesStayAsLongAsSegmentsDidAndAtMostThreeMinutesMore) {
  match = Broadcast();
  Broadcast unsealed;
  for (int minute = 0; minute < 45; ++minute) {
    run_for(1min);
    while (unsealed.clock < match.clock) unsealed.publish_round();
    unsealed.expire();
    const Number due = unsealed.event().oldest_number(0);
    ASSERT_LE(match.event().oldest_number(0), due);
    ASSERT_GE(match.event().oldest_number(0) + 90, due);
  }
  EXPECT_GT(match.event().oldest_number(0), 600);
}

TEST_F(LongEvent, ASealThatComesTwiceOrADamagedPageIsRefused) {
  for (int round = 0; round < 100; ++round) match.publish_round();
  const Seal seal = archive.next_seal(match.state, match.event()).value_or(Seal());
  match.commit({seal});
  EXPECT_FALSE(match.attempt({seal}));
  const std::string& bytes = archive.bytes.at(seal.page.object.digest);
  EXPECT_FALSE(decode_page(bytes.substr(0, bytes.size() / 2), seal.page));
  PageRef other = seal.page;
  ++other.tracks[0].next;
  EXPECT_FALSE(decode_page(bytes, other));
}

}  // namespace
}  // namespace tidewave::timeline
