#include "media/silence.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/digest.h"
#include "media/reading.h"

namespace tidewave::media {
namespace {

Stream aac_lc(std::uint32_t sample_rate, std::uint8_t channels) {
  return {.kind = Kind::kAudio, .codec = "mp4a.40.2", .sample_rate = sample_rate, .channels = channels};
}

TEST(Silence, IsOnlyForAacLcInMonoOrStereo) {
  EXPECT_TRUE(can_be_silent(aac_lc(48000, 1)));
  EXPECT_TRUE(can_be_silent(aac_lc(44100, 2)));
  EXPECT_FALSE(can_be_silent(aac_lc(48000, 6)));
  EXPECT_FALSE(can_be_silent(aac_lc(0, 2)));
  EXPECT_FALSE(can_be_silent({.codec = "mp4a.40.5", .sample_rate = 48000, .channels = 2}));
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
}

}  // namespace
}  // namespace tidewave::media
