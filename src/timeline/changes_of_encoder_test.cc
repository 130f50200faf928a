// What playlists say around a restart, a stand-in and a change of master.
#include <gmock/gmock.h>

#include "manifest/attributes.h"
#include "timeline/broadcast_fixture.h"
#include "timeline/earlier_masters.h"
#include "timeline/earlier_variants.h"

namespace tidewave::timeline {
namespace {

using testing::HasSubstr;
using testing::Not;

class GapAfterARestart : public testing::Test {
 protected:
  void restart(TrackId track, std::uint32_t family) {
    AddSegment first = match.next_segment(track);
    first.date = WallTime(1min);
    first.placement = {family, 1};
    match.commit({first});
  }
  const Slot& lose_first() {
    match.commit({AddStandIn{.track = 0, .number = 1, .duration = 2s, .placement = {0, 1}}});
    return match.event().tracks[0]->newest();
  }

  Broadcast match;
};

TEST_F(GapAfterARestart, HasTheNewRunsDate) {
  restart(1, 0);
  match.commit({AddSegment{1, 2, object_of("second"), 2s, WallTime(62s), {}, {}, {0, 1}}});
  EXPECT_EQ(lose_first().date, WallTime(1min));
}

TEST_F(GapAfterARestart, HasItAlsoWhereTheOthersAreCutAtOtherTimes) {
  match.commit({match.next_segment(1)});
  restart(1, 7);
  EXPECT_EQ(lose_first().date, WallTime(1min));
}

TEST_F(GapAfterARestart, HasNoDateWhileNoTrackHasOne) {
  EXPECT_EQ(lose_first().date, std::nullopt);
}

// Track 0 is one segment short at a restart.
Broadcast left_short(Format container) {
  Broadcast match;
  AddSegment last = match.next_segment(0);
  last.object.format = container;
  match.commit({last, AddStandIn{.track = 0, .number = 2, .duration = 2s}});
  AddSegment first = match.next_segment(0);
  first.placement.discontinuity_sequence = 1;
  match.commit({first});
  return match;
}

TEST(ShortAtARestart, VideoInMpegTsIsRepeatedForGStreamerButNotChromium) {
  const Broadcast match = left_short(Format::kTs);
  EXPECT_THAT(match.playlist({.stops_at_gaps = true}), Not(HasSubstr("#EXT-X-GAP")));
  const ObjectName gap = ObjectName::of(0, 2, object_of(""));
  EXPECT_THAT(match.playlist({.skips_gaps = true}), HasSubstr("#EXT-X-GAP\n#EXTINF:2.000,\n" + gap.text()));
  EXPECT_EQ(gap_body(match.event(), gap), "");
}

TEST(ShortAtARestart, VideoInFmp4IsRepeatedForBoth) {
  const Broadcast match = left_short(Format::kMp4);
  EXPECT_THAT(match.playlist({.stops_at_gaps = true}), Not(HasSubstr("#EXT-X-GAP")));
  EXPECT_THAT(match.playlist({.skips_gaps = true}), Not(HasSubstr("#EXT-X-GAP")));
}

TEST(ShortAtARestart, NoSegmentIsListedTwice) {
  const Broadcast match = left_short(Format::kTs);
  const ObjectName again = ObjectName::of(0, 2, match.event().tracks[0]->at(1).object);
  const std::string playlist = match.playlist({0});
  EXPECT_THAT(playlist, Not(HasSubstr(again.text())));
  const ObjectName gap = ObjectName::of(0, 2, object_of(""));
  EXPECT_THAT(playlist, HasSubstr("#EXT-X-GAP\n#EXTINF:2.000,\n" + gap.text() + "\n#EXT-X-DISCONTINUITY\n"));
}

TEST(LostPictures, InFmp4AreRepeatedForChromiumAlone) {
  Broadcast match;
  AddSegment last = match.next_segment(0);
  last.object.format = Format::kMp4;
  match.commit({last, AddStandIn{.track = 0, .number = 2, .duration = 2s}});
  match.commit({match.next_segment(0)});
  EXPECT_THAT(match.playlist({0}), HasSubstr("#EXT-X-GAP"));
  EXPECT_THAT(match.playlist({.skips_gaps = true}),
              HasSubstr(":04.000Z\n#EXTINF:2.000,\n" + match.name(0, 1)));
}

class OtherInit : public testing::Test {
 protected:
  void publish(TrackId track, std::string_view init) {
    AddSegment segment = match.next_segment(track);
    segment.decoding.init = object_of(init, Format::kInit);
    match.clock += 1s;
    match.commit({segment});
  }
  void stand_in(std::string_view init) {
    publish(0, "lowest");
    publish(1, init);
    match.commit({AddStandIn{2, match.event().tracks[2]->next, 1}});
  }
  void SetUp() override {
    publish(0, "lowest");
    publish(1, "lower");
    publish(2, "own");
  }
  static std::string map_of(TrackId track, std::string_view init) {
    return ObjectName::of(track, {}, object_of(init, Format::kInit)).text();
  }

  static constexpr View kFfmpeg{.track = 2, .keeps_its_init = true};
  Broadcast match{{.live_window = 6s, .rewind_window = 0s, .retention = 0s}};
};

TEST_F(OtherInit, IsAGapForPlayersThatKeepTheirFirst) {
  stand_in("lower");
  EXPECT_THAT(match.playlist({2}), HasSubstr(map_of(1, "lower")));
  const std::string text = match.playlist(kFfmpeg);
  EXPECT_THAT(text, Not(HasSubstr(map_of(1, "lower"))));
  const ObjectName gap = ObjectName::of(2, 2, object_of(""));
  EXPECT_THAT(text, testing::EndsWith("#EXT-X-GAP\n#EXTINF:2.000,\n" + gap.text() + "\n"));
  EXPECT_EQ(gap_body(match.event(), gap), "");
}

TEST_F(OtherInit, AStandInWithTheSameIsListedForAll) {
  stand_in("own");
  EXPECT_EQ(match.playlist(kFfmpeg), match.playlist({2}));
}

TEST_F(OtherInit, TheTracksOwnStaysFetchableWhileItIsListed) {
  for (int count = 0; count < 40; ++count) stand_in("lower");
  match.expire();
  ASSERT_GT(match.event().tracks[2]->first, 2);
  EXPECT_THAT(match.playlist(kFfmpeg), HasSubstr(map_of(2, "own")));
  EXPECT_TRUE(locate(match.event(), ObjectName::parse(map_of(2, "own")).value()));
  bool is_kept = false;
  match.state.for_each_object([&](const Object& object) { is_kept |= object.digest == Digest::of("own"); });
  EXPECT_TRUE(is_kept);
}

TEST_F(OtherInit, IsNotCarriedOnByAGap) {
  stand_in("lower");
  match.commit({AddStandIn{2, 3, std::nullopt, 2s}});
  publish(2, "own");
  EXPECT_THAT(match.playlist(kFfmpeg), Not(HasSubstr(map_of(2, "lower"))));
}

class NewMaster : public testing::Test {
 protected:
  void set(std::uint64_t bandwidth, const char* video, const char* audio) {
    const Variant variant{.bandwidth = bandwidth, .codecs = {video, audio}, .other_attributes = "NAME=\"a\""};
    match.commit({SetMaster{{.variants = {variant}}}});
    match.publish_round();
  }
  std::string offered(bool rewind) const {
    return manifest::attributes_of(offered_master(match.event(), rewind)->variants.at(0));
  }

  Broadcast match{{.live_window = 6s, .rewind_window = 20s, .retention = 0s}};
};

TEST_F(NewMaster, CoversTheOldSegmentsForAsLongAsTheyAreListed) {
  constexpr std::string_view kBoth = R"(BANDWIDTH=4000000,CODECS="avc1.640028,mp4a.40.5",NAME="a")";
  constexpr std::string_view kNew = R"(BANDWIDTH=900000,CODECS="avc1.42c01e,mp4a.40.5",NAME="a")";
  set(4'000'000, "avc1.640028", "mp4a.40.2");
  set(2'000'000, "avc1.4d401f", "mp4a.40.2");
  set(900'000, "avc1.42c01e", "mp4a.40.5");
  EXPECT_EQ(offered(false), kBoth);
  for (int count = 0; count < 2; ++count) match.publish_round();
  EXPECT_EQ(offered(false), kNew);
  EXPECT_EQ(offered(true), kBoth);
  for (int count = 0; count < 7; ++count) match.publish_round();
  EXPECT_EQ(offered(true), kNew);
  for (int count = 0; count < 30; ++count) match.publish_round();
  match.expire();
  EXPECT_EQ(match.event().earlier_variants, nullptr);
}

TEST(DateRanges, OneInForceOutlastsThousandsThatAreOver) {
  Broadcast match({.rewind_window = 6h});
  const auto range = [](const std::string& id, WallTime until) {
    return Marker{fmt::format("#EXT-X-DATERANGE:ID=\"{}\"", id), until, id};
  };
  for (int number = 1; number < 100; ++number) {
    AddSegment segment = match.next_segment(0);
    if (number == 1) segment.markers.push_back(range("programme", WallTime(10h)));
    for (int count = 0; count < 60; ++count)
      segment.markers.push_back(range(fmt::format("{}-{}", number, count), *segment.date + 2s));
    match.commit({segment});
  }
  EXPECT_THAT(match.playlist({0}), HasSubstr("ID=\"programme\""));
  EXPECT_LE(match.event().tracks[0]->date_ranges->size(), 4096);
}

TEST(DateRanges, ExpiryKeepsOneThatAppliesAgainWhereTheDatesStepBack) {
  Broadcast match({.live_window = 6s, .rewind_window = 0s, .retention = 0s});
  for (int number = 1; number < 40; ++number) {
    match.clock += 2s;
    for (TrackId track = 0; track < 3; ++track) {
      AddSegment segment = match.next_segment(track);
      if (number == 1) segment.markers = {{"#EXT-X-DATERANGE:ID=\"a\"", WallTime(10s), "a"}};
      if (number >= 37) *segment.date -= 70s;
      match.commit({segment});
    }
  }
  const std::string before = match.playlist({0});
  match.expire();
  EXPECT_EQ(match.playlist({0}), before);
}

}  // namespace
}  // namespace tidewave::timeline
