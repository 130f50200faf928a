#include "media/reading.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <fstream>
#include <random>

#include "base/codec.h"
#include "support/segments.h"

namespace tidewave::media {
namespace {

using segments::Clip;
using segments::Codec;
using segments::detail::box;
using segments::detail::hex;

constexpr Duration kWrap{95'443'717'689};

// Small output of real packagers, which is the fuzzer's corpus too. An MP4 has its init segment in front.
std::string recording(std::string_view name) {
  std::ifstream file(fmt::format("{}/../fuzz/corpus/segment_fuzz/{}", TIDEWAVE_TEST_DATA, name));
  return {std::istreambuf_iterator<char>(file), {}};
}

std::string text_of(const Description& description) {
  const auto [start, length, timescale] = description.timing;
  std::string text = fmt::format("{}+{}/{}", start, length, timescale);
  for (const Stream& each : description.streams) {
    text += each.kind == Kind::kVideo
                ? fmt::format(", {} {}x{} {} frames", each.codec, each.width, each.height, description.frames)
                : fmt::format(", {} {} Hz x{}", each.codec, each.sample_rate, each.channels);
    if (!each.language.empty()) text += " " + each.language;
  }
  return text;
}

Description describe_fmp4(const std::string& init, const std::string& segment) {
  const Reading header = read(init);
  return describe(read(segment), &header);
}

const std::map<std::string, std::string> kRecordings = {
    {"ffmpeg5-av1-opus.mp4", "2637+2560/12800, av01.0.00M.10 66x36 5 frames, Opus 48000 Hz x2"},
    {"ffmpeg5-h264-interlaced-aac.ts",
     "151200+18000/90000, avc1.640015 66x36 5 frames, mp4a.40.2 48000 Hz x2 fra"},
    {"ffmpeg5-mp3.ts", "144808+18808/90000, mp4a.40.34 22050 Hz x1"},
    {"ffmpeg9-hevc-aac-edit-list.mp4",
     "53760+2560/12800, hvc1.1.6.L30.90 66x36 5 frames, mp4a.40.2 48000 Hz x6"},
    {"ffmpeg9-hevc-ec3.ts", "151200+18000/90000, hvc1.1.6.L30.90 66x36 5 frames, ec-3 48000 Hz x2"},
    {"ffmpeg9-vp9-flac.mp4", "2560+2560/12800, vp09.00.10.08 66x36 5 frames, fLaC 96000 Hz x2"},
    {"gstreamer-h264.ts", "324000000+18000/90000, avc1.42d00b 66x36 5 frames"},
    {"shaka-ac3-cbcs.mp4", "10496+9216/48000, ac-3 48000 Hz x6"},
    {"shaka-h264-cbcs.mp4", "2560+2560/12800, avc1.64000a 66x36 5 frames"},
    {"shaka-h264-sample-aes.ts", "27000+18000/90000, avc1.64000a 66x36 5 frames"},
    {"shaka-sample-aes.ac3", "28680+17280/90000, ac-3 48000 Hz x6"}};

TEST(Reading, DescribesRealPackagersOutput) {
  for (const auto& [name, expected] : kRecordings) {
    Reading reading = read(recording(name));
    EXPECT_EQ(text_of(describe(reading)), expected) << name;
    // A key's ID is pinned exactly, and all the rest by its size.
    const std::string key_id = name.ends_with("cbcs.mp4") ? "0123456789abcdef0123456789abcdef" : "";
    for (Track& track : reading.tracks) EXPECT_EQ(std::exchange(track.stream.key_id, ""), key_id) << name;
    EXPECT_LT(codec::encode(reading).size(), 150U) << name;
  }
}

TEST(Reading, NeedsNoneOfTheFirstSixteenBytes) {
  for (const auto& [name, expected] : kRecordings) {
    const std::string garbled = recording(name).replace(0, 16, 16, 'x');
    EXPECT_TRUE(is_headless_media(garbled.substr(0, kHeadlessProbe))) << name;
    EXPECT_EQ(text_of(describe(read_headless(garbled))), expected) << name;
  }
  const std::string fragment = segments::fmp4_segment({.start = 4s});
  EXPECT_EQ(read_headless(std::string(fragment).replace(0, 16, 16, 'x')).samples, read(fragment).samples);
}

RC_GTEST_PROP(Reading, GivesBackWhatWasBuilt, ()) {
  const Clip clip{
      .codecs = {*rc::gen::element(Codec::kAac, Codec::kAc3), *rc::gen::element(Codec::kH264, Codec::kHevc)},
      .start = 1ms * *rc::gen::inRange(1000, 95'000'000),
      .length = 2ms * *rc::gen::inRange(50, 5000),
      .payload = *rc::gen::arbitrary<std::string>(),
      .width = static_cast<std::uint16_t>(2 * *rc::gen::inRange(8, 2048)),
      .height = static_cast<std::uint16_t>(2 * *rc::gen::inRange(8, 1080)),
      .edit = 1ms * *rc::gen::inRange(0, 1000)};
  const Description ts = describe(read(segments::ts_segment(clip)));
  const Description mp4 = describe_fmp4(segments::fmp4_init(clip), segments::fmp4_segment(clip));
  RC_ASSERT(ts.timing.start_time() == clip.start);
  RC_ASSERT(ts.timing.duration() == clip.length);
  RC_ASSERT(ts.streams.at(0).width == clip.width);
  RC_ASSERT(ts.streams.at(0).height == clip.height);
  RC_ASSERT(ts.streams.at(1).sample_rate == 48000U);
  RC_ASSERT(mp4.timing == ts.timing);
  RC_ASSERT(mp4.streams == ts.streams);
  RC_ASSERT(mp4.edit_offset == clip.edit);
}

TEST(Reading, TimesAudioAlone) {
  for (const Codec codec : {Codec::kAac, Codec::kAc3}) {
    const Clip clip{.codecs = {codec}, .start = 10s, .length = 1920ms};
    for (const std::string& segment : {segments::ts_segment(clip), segments::packed_audio(clip)})
      EXPECT_EQ(describe(read(segment)).timing, (Timing{900'000, 172'800, 90'000}));
  }
}

TEST(Reading, CountsOnPastTheWrapOfThirtyThreeBits) {
  const Description across = describe(read(segments::ts_segment({.start = kWrap - 500ms})));
  EXPECT_EQ(across.timing, (Timing{(1LL << 33) - 45'000, 180'000, 90'000}));
  EXPECT_EQ(across.timing_near(0s).start_time(), -500ms);
  const Clip later{.start = 100h};
  for (const std::string& segment : {segments::ts_segment(later), segments::packed_audio(later)}) {
    EXPECT_LT(describe(read(segment)).timing.start_time(), kWrap);
    EXPECT_EQ(describe(read(segment)).timing_near(90h).start_time(), 100h);
  }
  const Description mp4 = describe_fmp4(segments::fmp4_init(later), segments::fmp4_segment(later));
  EXPECT_EQ(mp4.timing_near(0s).start_time(), 100h);
}

TEST(Reading, TakesATransportStreamsTablesFromItsInitSegment) {
  const std::string whole = segments::ts_segment({.codecs = {Codec::kAac, Codec::kH264}, .start = 1s});
  const Reading init = read(whole.substr(0, 376));
  const Description description = describe(read(whole.substr(376)), &init);
  EXPECT_EQ(description.timing, (Timing{90'000, 180'000, 90'000}));
  EXPECT_TRUE(same_codecs(description.streams, describe(read(whole)).streams));
}

TEST(Reading, AddsUpFragmentsAndFindsTheirEarliestFrame) {
  const auto fragment = [](std::string_view time, std::string_view run) {
    return box("moof", box("traf", box("tfhd", hex("0002000000000001")) + box("tfdt", hex(time)) +
                                       box("trun", hex(run)))) +
           box("mdat", "");
  };
  std::string init = segments::fmp4_init({});
  init[init.find("trex") + 19] = 7;
  // Two samples of 16 ticks, with composition offsets of 8 and -24, and then three of the default length.
  const std::string segment =
      fragment("0000000000000064", "0100090000000002000000100000000800000010ffffffe8") +
      fragment("0000000000000084", "0000000000000003");
  EXPECT_EQ(text_of(describe_fmp4(init, segment)), "92+53/90000, avc1.42c01f 1280x720 5 frames");
  EXPECT_FALSE(describe(read(segment)).timing.is_known());
}

TEST(Reading, KnowsWebVttButNotItsTime) {
  for (const char* text : {"WEBVTT\n\n00:01.000 --> 00:02.000\nGoal\n", "\xEF\xBB\xBFWEBVTT\r\n"}) {
    const Description description = describe(read(text));
    EXPECT_TRUE(has_kind(description.streams, Kind::kSubtitles));
    EXPECT_FALSE(description.timing.is_known());
  }
}

TEST(Reading, ChecksumSkipsOnlyWhatDiffersBetweenCopies) {
  const std::string init = recording("shaka-init.mp4");
  ASSERT_NE(init, recording("shaka-init-again.mp4"));
  EXPECT_EQ(read(init).content, read(recording("shaka-init-again.mp4")).content);
  EXPECT_NE(read(init).content, read(std::string(init).replace(init.find("avcC") + 20, 1, "x")).content);
  EXPECT_NE(read(segments::fmp4_init({})).content, read(segments::fmp4_init({.edit = 1s})).content);
  const std::string fragment = segments::fmp4_segment({});
  EXPECT_EQ(read(box("prft", "one time") + fragment).content,
            read(box("prft", "another") + fragment).content);
  for (const auto build :
       {segments::ts_segment, segments::fmp4_init, segments::fmp4_segment, segments::packed_audio}) {
    EXPECT_NE(read(build({.payload = "a"})).content, read(build({.payload = "b"})).content);
    EXPECT_NE(read(build({})).content, read(build({}) + "x").content);
  }
}

TEST(Reading, FindsNothingInRandomBytes) {
  std::mt19937 random(1);
  std::string noise(2000, '\0');
  for (int round = 0; round < 5000; ++round) {
    std::ranges::generate(noise, std::ref(random));
    if (round % 2 == 0) noise[0] = 0x47;
    const Reading reading = read(noise);
    ASSERT_EQ(reading, Reading{.content = reading.content});
    ASSERT_FALSE(is_headless_media(noise));
  }
}

TEST(Stream, CodecsAreTheSameWhateverTheirProfile) {
  const auto same = [](const char* one, const char* other) {
    return same_codecs(std::array{Stream{.codec = one}}, std::array{Stream{.codec = other}});
  };
  EXPECT_TRUE(same("avc1.42c01f", "avc3.640028"));
  EXPECT_TRUE(same("mp4a.40.5", "mp4a"));
  EXPECT_FALSE(same("mp4a.40.2", "mp4a.40.34"));
  EXPECT_FALSE(same("avc1.42c01f", "hvc1.1.6.L93.90"));
}

}  // namespace
}  // namespace tidewave::media
