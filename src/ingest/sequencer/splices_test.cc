// A packager cuts its video at a splice, and its audio only at the usual times.
#include <gmock/gmock.h>

#include "manifest/mpd.h"
#include "support/scripted_runs.h"
#include "timeline/clip.h"

namespace tidewave::ingest {
namespace {

class Splices : public testing::Test, public ScriptedRuns {};

TEST_F(Splices, OneJustAfterACutIsOneDiscontinuity) {
  for (const int after : {40, 100, 400}) {
    for (const int lag : {0, 1500}) {
      channel = fmt::format("after{}-{}", after, lag);
      const std::string cuts = fmt::format("2*4 {} |{} 2*4", after / 1e3, (2000 - after) / 1e3);
      play("main.1", 0,
           {{"v1", cuts},
            {.name = "v2", .lengths = cuts, .delay = lag / 1e3},
            {.name = "a", .lengths = "2*5 |2*4", .delay = 0.1}});
      finish();
      for (const std::string name : {"v1", "v2", "a"})
        EXPECT_EQ(entries(name).back().period, 1U) << channel << ": " << listing(name);
      EXPECT_THAT(listing("a"), testing::HasSubstr("main.1:a:8 | main.1:a:10"));
    }
  }
  EXPECT_THAT(refusals, testing::IsEmpty());
}

// Dated fMP4 segments of 2 s, whose timestamps run on through a discontinuity before the segment `tagged`.
Encoder spliced(Rig& rig, const std::string& name, segments::Codec codec, int tagged) {
  rig.put(name + ".mp4", segments::fmp4_init({.codecs = {codec}}));
  Encoder encoder{.rig = &rig, .name = name, .head = fmt::format("#EXT-X-MAP:URI=\"{}.mp4\"\n", name)};
  encoder.tags[tagged] = "#EXT-X-DISCONTINUITY\n";
  for (int number = 0; number < 30; ++number)
    encoder.tags[number] += fmt::format("#EXT-X-PROGRAM-DATE-TIME:2027-01-01T00:00:{:02}Z\n", 2 * number);
  encoder.bytes_of = [codec](int number) {
    return segments::fmp4_segment({.codecs = {codec}, .start = number * 2s, .length = 2s});
  };
  return encoder;
}

TEST_F(Splices, OneThatTheAudioHasFirstLeavesLaterClipsTheirSound) {
  rewrite_put = [](std::string& /*label*/, std::string& path, std::string& body) {
    std::string& text = path.ends_with(".m3u8") ? body : path;
    while (text.find(".ts") != std::string::npos) text.replace(text.find(".ts"), 3, ".m4s");
  };
  // Of a clip within segment 15: its first audio segment, and whether it has an MPD.
  const auto clip_after = [&](int audio_tagged) {
    channel = fmt::format("at{}", audio_tagged);
    put("master.m3u8",
        "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"a\",URI=\"a.m3u8\"\n"
        "#EXT-X-STREAM-INF:BANDWIDTH=1000,AUDIO=\"a\"\nv.m3u8\n");
    EXPECT_TRUE(broadcast({spliced(*this, "v", segments::Codec::kH264, 7),
                           spliced(*this, "a", segments::Codec::kAac, audio_tagged)},
                          0, 20));
    const auto start = times_of(event()).start + 30'500ms;
    const timeline::TimeRange range{start, start + 1s};
    const timeline::TrackId audio = event().master->variants[0].track == 0 ? 1 : 0;
    const auto clip = clip_of(event(), range, {});
    return std::pair(clip ? clip->tracks[audio].first : 0,
                     manifest::replay_excerpt(event(), range, {}).has_value());
  };
  EXPECT_THAT(clip_after(7), testing::Pair(15U, true));
  EXPECT_THAT(clip_after(6), testing::Pair(15U, true));
}

TEST_F(Splices, ThatTimestampsRunThroughMoveNoRendition) {
  has_media = true;
  for (const bool is_dated : {true, false}) {
    has_dates = is_dated;
    for (const int audio : {1, 2, 3, 4, 6}) {
      // The audio has its tag at 12 s.
      for (const int video_tag : {8, 10, 12, 14, 16}) {
        for (const double lag : {0.0, 0.2}) {
          channel = fmt::format("{}-of{}-at{}-{}", is_dated, audio, video_tag, lag * 1000);
          play("main.1", 0,
               {{.name = "v",
                 .lengths = fmt::format("2*{} |2*{}", video_tag / 2, 18 - video_tag / 2),
                 .delay = 0.1},
                {.name = "a",
                 .lengths = fmt::format("{0}*{1} |{0}*{2}", audio, 12 / audio, 24 / audio),
                 .delay = lag}});
          finish();
          for (const auto& track : event().tracks) {
            const timeline::Slot& last = track->newest();
            EXPECT_NEAR(to_seconds(last.placement.start), to_seconds(last.timing.start_time()), 0.1)
                << channel << "\n"
                << listing("v") << "\n"
                << listing("a");
          }
          EXPECT_THAT(listing("v") + listing("a"), testing::Not(testing::HasSubstr("gap"))) << channel;
        }
      }
    }
  }
  EXPECT_THAT(refusals, testing::IsEmpty());
}

// Shaka Packager counts a leap in its feed's timestamps into one video segment, and skips it in the audio.
TEST_F(Splices, ALeapLeavesTheRenditionsEquallyLong) {
  for (int number = 0; number < 12; ++number) {
    wait(2s);
    for (const std::string name : {"v", "a"}) {
      const Duration start = number * 2s + (number > 4 ? 3000s : 0s);
      put(fmt::format("{}{}.ts", name, number),
          segments::ts_segment({.codecs = {name == "v" ? segments::Codec::kH264 : segments::Codec::kAac},
                                .start = start,
                                .length = 2s}));
      std::string text = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n";
      for (int each = 0; each <= number; ++each)
        text += fmt::format("#EXTINF:{},\n{}{}.ts\n", name == "v" && each == 4 ? 3002 : 2, name, each);
      ASSERT_EQ(put(name + ".m3u8", text), 200);
    }
  }
  const auto length = [&](timeline::TrackId id) {
    const timeline::Track& track = *event().tracks[id];
    Duration sum{};
    for (Number number = track.first; number < track.next; ++number) sum += track.at(number).duration;
    return sum / 1s;
  };
  EXPECT_EQ(length(0), 24);
  EXPECT_EQ(length(1), 24);
  for (const auto& track : event().tracks) EXPECT_TRUE(track->at(5).breaks);
}

}  // namespace
}  // namespace tidewave::ingest
