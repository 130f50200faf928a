#include "hls/parse.h"

#include <fmt/chrono.h>
#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "hls/date.h"

namespace tidewave::hls {
namespace {

using testing::HasSubstr;

std::string error_in(std::string_view lines) {
  const std::string text = fmt::format("#EXTM3U\n#EXT-X-TARGETDURATION:2\n{}", lines);
  const auto playlist = parse_media(text);
  return playlist ? "none" : playlist.error().message;
}

TEST(MediaPlaylist, KeepsWhatIsInForceAndHandsOnOtherTags) {
  const auto playlist = parse_media(
      "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:7\n#EXT-X-DISCONTINUITY-SEQUENCE:3\n"
      "#EXT-X-SKIP:SKIPPED-SEGMENTS=2\n#EXT-X-MAP:URI=\"init.mp4\"\n"
      "#EXTINF:2.005,title\n#EXT-X-PROGRAM-DATE-TIME:today\na.m4s\n"
      "#EXT-X-CUE-IN\n#EXT-X-DISCONTINUITY\n#EXT-X-GAP\n#EXTINF:2\nb.m4s\n#EXT-X-ENDLIST");
  ASSERT_TRUE(playlist) << playlist.error().message;
  ASSERT_EQ(playlist->segments.size(), 2);
  const Segment& a = playlist->segments[0];
  const Segment& b = playlist->segments[1];
  EXPECT_EQ(std::tuple(a.number, a.discontinuity_number, a.duration, a.date, a.gap),
            std::tuple(9, 3, 2005ms, "today", false));
  EXPECT_EQ(std::tuple(b.number, b.discontinuity_number, b.map_uri, b.date, b.gap),
            std::tuple(10, 4, "init.mp4", "", true));
  EXPECT_EQ(std::tuple(playlist->other_tags.back().name, playlist->other_tags.back().before),
            std::tuple("EXT-X-CUE-IN", 1));
  EXPECT_TRUE(playlist->ended);
}

TEST(MediaPlaylist, ErrorsNameTheLineAndTheCause) {
  EXPECT_EQ(error_in("a.ts"), "line 3: \"a.ts\" has no EXTINF before it");
  EXPECT_THAT(error_in("#EXTINF:2,"), HasSubstr("no URI"));
  EXPECT_THAT(error_in("#EXTINF:nan,\na.ts"), HasSubstr("needs a number of seconds"));
  EXPECT_THAT(error_in("#EXTINF:-1,\na.ts"), HasSubstr("needs a number of seconds"));
  EXPECT_THAT(error_in("#EXT-X-MEDIA-SEQUENCE:18446744073709551615"), HasSubstr("up to 2^62"));
  EXPECT_THAT(error_in("#EXTINF:2,\na.ts\n#EXT-X-MEDIA-SEQUENCE:1"), HasSubstr("comes after a segment"));
  EXPECT_THAT(error_in("#EXT-X-MAP:URI=\"a\",BYTERANGE=\"1@0\""), HasSubstr("not supported"));
  EXPECT_THAT(error_in("#EXT-X-CUE-OUT:1\r#EXT-X-ENDLIST"), HasSubstr("control character"));
  EXPECT_THAT(parse_media("#EXTM3U\r#EXT-X-TARGETDURATION:2\r").error().message, HasSubstr("CR alone"));
  EXPECT_FALSE(parse_media("<html>"));
  EXPECT_FALSE(parse_media("#EXTM3U\n"));
}

TEST(MasterPlaylist, ReadsVariantsAndRenditions) {
  constexpr auto kText =
      "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"x, y=z\",URI=\"a.m3u8\"\n"
      "#EXT-X-STREAM-INF:CODECS=\"avc1.42c00b,mp4a.40.2\", BANDWIDTH=800000\n\nv.m3u8\n";
  const auto master = parse_master(kText);
  ASSERT_TRUE(is_master(kText) && master);
  EXPECT_EQ(master->renditions.at(0).attributes.find("NAME"), "x, y=z");
  EXPECT_EQ(master->renditions.at(0).uri, "a.m3u8");
  EXPECT_EQ(master->variants.at(0).bandwidth, 800'000);
  EXPECT_EQ(master->variants.at(0).uri, "v.m3u8");
  EXPECT_FALSE(parse_master("#EXTM3U\n#EXT-X-STREAM-INF:RESOLUTION=1x1\nv.m3u8\n"));
}

TEST(Attributes, RefusesMalformedLists) {
  for (const char* list : {"A", "=1", "A=\"1", "A=\"1\"2", "A=1\"", "A=1,A=2", "A=1,,B=2"}) {
    EXPECT_FALSE(Attributes::parse(list)) << list;
  }
}

TEST(Date, RefusesWhatIsNoDate) {
  for (const char* text :
       {"", "2027-02-30T00:00:00Z", "2027-01-04T21:61:00Z", "2027-01-04T21:30:00+1", "2027-366T00Z",
        "2027-W53-1T00Z", "2027-01-04T21:30:00Zx", "-027-01-04T21:30:00Z"}) {
    EXPECT_FALSE(parse_date(text)) << text;
  }
}

TEST(Date, TakesEveryFormOfIso8601) {
  const WallTime usual = parse_date("2027-01-04T21:30:00.000Z").value();
  for (const char* text : {"20270104T213000Z", "20270104T2230+01", "2027-01-04T21:30Z", "2027-01-04T21.5Z",
                           "2027-01-04T21:29,999999999999Z", "2027-004T21:30:00Z", "2027004T213000",
                           "2027-W01-1T21:30Z", "2027W011T2130Z", "2027-01-04 20:30:00\u221201:00"}) {
    EXPECT_LT(std::chrono::abs(parse_date(text).value_or(WallTime()) - usual), 1ms) << text;
  }
  EXPECT_EQ(parse_date("2027-01-04"), usual - 21h - 30min);
  EXPECT_EQ(parse_date("2026-W53-7").value(), parse_date("2027-01-03").value());
}

RC_GTEST_PROP(Date, MeansTheSameInEveryZoneAndSpelling, ()) {
  const std::int64_t millis =
      *rc::gen::resize(100, rc::gen::inRange<std::int64_t>(86'400'000, 4'000'000'000'000));
  const int minutes_east = *rc::gen::inRange(-14 * 60, 14 * 60);
  const std::string text =
      fmt::format("{:%FT%T}.{:03}{}{:02}{}{:02}", fmt::gmtime(millis / 1000 + minutes_east * 60),
                  millis % 1000, minutes_east < 0 ? '-' : '+', std::abs(minutes_east) / 60,
                  *rc::gen::element<std::string>("", ":"), std::abs(minutes_east) % 60);
  RC_ASSERT(parse_date(text).value().time_since_epoch().count() == millis * 1000);
}

RC_GTEST_PROP(MediaPlaylist, ReadsTheSameHoweverItWasSaved,
              (const std::vector<std::uint16_t>& millis, std::uint32_t first)) {
  std::string text = *rc::gen::element<std::string>("", "\xEF\xBB\xBF", "\n") + "#EXTM3U\n";
  const auto add = [&](const std::string& line) {
    text += line + *rc::gen::element<std::string>("\n", "\r\n", " \n\n", "\n# comment\n");
  };
  add(fmt::format("#EXT-X-MEDIA-SEQUENCE:{}", first));
  add("#EXT-X-TARGETDURATION:2");
  for (const std::uint16_t duration : millis) {
    add(fmt::format("#EXTINF:{:.3f},", duration / 1000.0));
    add(fmt::format("{}.ts", duration));
  }
  const MediaPlaylist playlist = parse_media(text).value();
  RC_ASSERT(playlist.next_number() == first + millis.size());
  for (const Segment& segment : playlist.segments) {
    const std::uint16_t duration = millis.at(segment.number - first);
    RC_ASSERT(segment.duration.count() == duration * 1000);
    RC_ASSERT(std::string(segment.uri) == fmt::format("{}.ts", duration));
  }
}

}  // namespace
}  // namespace tidewave::hls
