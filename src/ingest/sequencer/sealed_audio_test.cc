// Packed audio that is encrypted whole stands in only for audio like itself.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/text.h"
#include "media/reading.h"
#include "support/encrypted.h"
#include "support/ingest_rig.h"

namespace tidewave::ingest {
namespace {

constexpr std::string_view kKey = "0123456789abcdef";
constexpr std::string_view kStereo = "fff14c80";
constexpr std::string_view kMono = "fff15840";

std::string bytes(std::string_view hex) {
  return from_hex(hex).value_or("");
}

// `more` follows the timestamp within its tag.
std::string packed_audio(std::string_view header, std::string_view more = "") {
  const std::string frames = "PRIV" + bytes("000000350000") + "com.apple.streaming.transportStreamTimestamp" +
                             bytes("000000000000ff1234") + std::string(more);
  return "ID3" + bytes(fmt::format("040000000000{:02x}", frames.size())) + frames + bytes(header);
}

// What the higher of two variants lists for a segment that it has lost.
timeline::Slot::Kind in_place_of_lost(std::string_view lower, std::string_view higher,
                                      OriginIndex keys_origin = 0) {
  Rig rig;
  const auto put = [&](std::string_view path, std::string body) {
    rig.put(path, std::move(body), 0, "@main.1");
  };
  rig.put("k.key", std::string(kKey), keys_origin, "@main.1");
  put("master.m3u8",
      "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1,CODECS=\"mp4a.40.2\"\na.m3u8\n"
      "#EXT-X-STREAM-INF:BANDWIDTH=2,CODECS=\"mp4a.40.2\"\nb.m3u8\n");
  for (int number = 0; number < 5; ++number) {
    rig.wait(2s);
    for (const auto& [name, header] : {std::pair{"a", lower}, {"b", higher}}) {
      const auto file = [&, name = name](int each) { return fmt::format("{}{}.aac", name, each); };
      if (file(number) != "b2.aac")
        put(file(number), sealed(fmt::format("{:256}", packed_audio(header) + file(number)), kKey));
      const PackagerPlaylist playlist{
          .next = number + 1, .head = "#EXT-X-KEY:METHOD=AES-128,URI=\"k.key\"\n", .file = file};
      put(fmt::format("{}.m3u8", name), playlist.text());
    }
  }
  return rig.event().tracks.at(1)->at(2).kind;
}

TEST(SealedAudio, StandsInForItsLike) {
  EXPECT_EQ(in_place_of_lost(kStereo, kStereo), timeline::Slot::Kind::kStandIn);
}

TEST(SealedAudio, DoesNotForAnotherRateOrOtherChannels) {
  EXPECT_EQ(in_place_of_lost(kMono, kStereo), timeline::Slot::Kind::kGap);
}

TEST(SealedAudio, DoesNotIfItCannotBeRead) {
  // The origin that takes the segments does not have their key.
  EXPECT_EQ(in_place_of_lost(kStereo, kStereo, 1), timeline::Slot::Kind::kGap);
  EXPECT_EQ(in_place_of_lost("00000000", "00000000"), timeline::Slot::Kind::kGap);
}

TEST(SealedAudio, IsReadPastOtherFramesAndPadding) {
  for (const std::string& more : {std::string(), "TXXX" + bytes("000000020000fff1"), bytes("000000")}) {
    const std::string audio = packed_audio(kMono, more);
    EXPECT_NE(media::read(audio).signature, 0);
    EXPECT_EQ(media::read_headless(audio.substr(16)).signature, media::read(audio).signature);
  }
}

RC_GTEST_PROP(SealedAudio, TakesAnyBytesAfterTheTimestamp, (const std::string& noise)) {
  const std::uint32_t signature = media::read_headless(packed_audio("") + noise).signature;
  RC_ASSERT((signature == 0 || signature % 2 == 1));
}

}  // namespace
}  // namespace tidewave::ingest
