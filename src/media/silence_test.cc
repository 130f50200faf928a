#include "media/silence.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/digest.h"
#include "media/parse/audio_headers.h"
#include "media/reading.h"
#include "media/silent_frames.h"
#include "support/segments.h"

namespace tidewave::media {
namespace {

Stream aac_lc(std::uint32_t sample_rate, std::uint8_t channels) {
  return {.kind = Kind::kAudio, .codec = "mp4a.40.2", .sample_rate = sample_rate, .channels = channels};
}

std::string from_hex(std::string_view digits) {
  return segments::detail::hex(digits);
}

std::optional<SilentFrame> silent_frame_for(std::string_view type, std::string_view content) {
  return silent_frame_in(segments::detail::box(type, from_hex(content)));
}

std::string esds_with(std::string_view config) {
  const std::size_t size = config.size() / 2;
  return fmt::format("0000000003{:02x}00000004{:02x}4015{:022}05{:02x}{}", size + 20, size + 15, 0, size,
                     config);
}

std::optional<SilentFrame> silent_aac_for(std::string_view config) {
  return silent_frame_for("esds", esds_with(config));
}

TEST(Silence, NeedsOnlyTheStreamOfAacLcInMonoOrStereo) {
  EXPECT_TRUE(silent_frame_of(aac_lc(48000, 1), {}));
  EXPECT_TRUE(silent_frame_of(aac_lc(44100, 2), {}));
  EXPECT_FALSE(silent_frame_of(aac_lc(48000, 6), {}));
  EXPECT_FALSE(silent_frame_of(aac_lc(0, 2), {}));
  EXPECT_FALSE(silent_frame_of({.codec = "mp4a.40.5", .sample_rate = 48000, .channels = 2}, {}));
}

// tests/end_to_end/silence.test.mjs has real decoders take such frames.
TEST(Silence, FollowsTheConfigurationOfAac) {
  const std::string mono = from_hex("00c80007");
  const std::string stereo = from_hex("2064000190000e");
  EXPECT_EQ(silent_aac_for("1190"), (SilentFrame{stereo, 1024}));
  EXPECT_EQ(silent_aac_for("1194"), (SilentFrame{stereo, 960}));
  EXPECT_EQ(silent_aac_for("2b118800"), (SilentFrame{stereo, 2048}));  // HE-AAC.
  EXPECT_EQ(silent_aac_for("eb098800"), (SilentFrame{mono, 2048}));    // Its version 2.
  // A program of one pair, and one that is cut short.
  EXPECT_EQ(silent_aac_for("118004c400002000"), (SilentFrame{stereo, 1024}));
  EXPECT_FALSE(silent_aac_for("118004c4"));
  EXPECT_FALSE(silent_aac_for("11c0"));    // A reserved layout.
  EXPECT_FALSE(silent_aac_for("f94640"));  // xHE-AAC.
}

// ffmpeg's "5.1(side)". Its sample entry says 2.
TEST(Silence, IsNotThatOfStereoIfAProgramHasMoreChannels) {
  Stream stream = aac_lc(48000, 2);
  read_esds(from_hex(esds_with("118004c844002000c400")), stream);
  EXPECT_EQ(stream.channels, 6);
  EXPECT_FALSE(usual_silent_frame(stream));
}

TEST(Silence, InDolbysCodecsHasTheStreamsHeader) {
  for (const auto& [type, content, codec] :
       {std::tuple{"dac3", "103dc0", "ac-3"}, {"dec3", "0c00200f00", "ec-3"}}) {
    const SilentFrame frame = silent_frame_for(type, content).value_or(SilentFrame());
    const AudioFrame header = AudioFrame::at(frame.bytes).value_or(AudioFrame());
    EXPECT_EQ(header.stream(),
              (Stream{.kind = Kind::kAudio, .codec = codec, .sample_rate = 48000, .channels = 6}));
    EXPECT_EQ(header.size, frame.bytes.size() + frame.padding);
    EXPECT_EQ(header.samples, frame.samples);
    EXPECT_LT(frame.bytes.size(), 128);  // Each segment's entry holds it.
  }
  EXPECT_FALSE(silent_frame_for("dec3", "0c00200f0202"));    // 7.1, with a dependent substream.
  EXPECT_FALSE(silent_frame_for("dec3", "0c00200f000110"));  // Atmos.
}

TEST(Silence, IsWholeFramesOrNoneForAnyConfigurationOfDolbys) {
  for (std::uint32_t config = 0; config < 1 << 19; config += 7) {
    for (const auto& frame : {silent_frame_for("dac3", fmt::format("{:06x}", config << 5)),
                              silent_frame_for("dec3", fmt::format("0c00{:06x}", config << 5))}) {
      if (!frame) continue;
      ASSERT_EQ(AudioFrame::at(frame->bytes).value_or(AudioFrame()).size,
                frame->bytes.size() + frame->padding);
    }
  }
}

TEST(Silence, InFmp4HasItsTimingToTheTick) {
  for (const std::uint32_t timescale : {44100U, 90000U, 1000U}) {
    const Reading init{.tracks = {{7, aac_lc(44100, 2), timescale, -300}}};
    for (std::uint32_t length = 1; length < 3 * timescale; length += timescale / 7) {
      const Timing timing{std::int64_t{1} << 35, length, timescale};
      const std::string bytes = silent_fragment(aac_lc(44100, 2), timing, {7, timescale, -300});
      EXPECT_EQ(describe(read(bytes), &init).timing, timing);
    }
  }
}

TEST(Silence, InPackedAudioHasItsStreamAndAWrappedTimestamp) {
  const Timing timing{(std::int64_t{1} << 33) + 5, 180'000, 90000};
  const Description read_back = describe(read(silent_packed_audio(aac_lc(48000, 1), timing)));
  EXPECT_EQ(read_back.streams, std::vector{aac_lc(48000, 1)});
  EXPECT_EQ(read_back.timing, (Timing{5, 94 * 1920, 90000}));
}

// Stored events name these bytes by their checksums.
TEST(Silence, NeverChangesItsBytes) {
  std::string all;
  for (const Stream& stream : {aac_lc(48000, 1), aac_lc(44100, 2)}) {
    all += silent_fragment(stream, {900'000, 180'100, 90000}, {2, 90000, -1024});
    all += silent_packed_audio(stream, {900'000, 180'100, 90000});
  }
  EXPECT_EQ(fmt::format("{:016x}", Digest::of(all).prefix()), "7f78e0dc470bd449");
  const std::string framed = silent_fragment(aac_lc(48000, 6), {900'000, 180'100, 90000},
                                             {2, 90000, -1024, SilentFrame{"frame", 1536, 3}, true});
  EXPECT_EQ(fmt::format("{:016x}", Digest::of(framed).prefix()), "192aaf1f284c23e5");
}

}  // namespace
}  // namespace tidewave::media
