// Real encoders' segments are compared in tests/end_to_end/broadcast.test.mjs.
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/text.h"
#include "media/parse/containers.h"

namespace tidewave::media {
namespace {

std::string bytes(std::string_view hex) {
  return from_hex(hex).value_or("");
}

std::uint32_t media_signature(std::string_view upload) {
  return read(upload).signature;
}

// One packet that begins a section or a PES packet.
std::string packet(int pid, std::string_view payload) {
  std::string all = bytes(fmt::format("47{:04x}10{}", 0x4000 | pid, payload));
  all.resize(188, '\xFF');
  return all;
}

// H.264, timed ID3 and one audio frame with this header.
std::string segment(int first_pid, std::string_view audio) {
  return packet(0, "0000b00d0001c100000001f00000000000") +
         packet(4096, fmt::format("0002b01c0001c10000e100f0001b{:04x}f00015e1fff0000f{:04x}f00000000000",
                                  first_pid, first_pid + 1)) +
         packet(first_pid, "000001e000008000000000000109") +
         packet(first_pid + 1, fmt::format("000001c00000800000{}", audio));
}

TEST(Signature, NeedsNoFirstPacket) {
  EXPECT_EQ(media_signature(segment(256, "fff14c80").substr(188)), media_signature(segment(256, "fff14c80")));
}

TEST(Signature, ReadsThePidsAndAudioOfATransportStream) {
  EXPECT_EQ(media_signature(segment(256, "fff14c80")),
            signature_of("PMT 4096, PID 256 type 27, PID 257 type 15 aac profile 1 rate 3 channels 2"));
  EXPECT_EQ(media_signature(segment(256, "fff14c80")), media_signature(segment(256, "fff14c83ff")));
  EXPECT_NE(media_signature(segment(256, "fff14c80")), media_signature(segment(481, "fff14c80")));
  EXPECT_NE(media_signature(segment(256, "fff14c80")), media_signature(segment(256, "fff15840")));
}

TEST(Signature, ReadsPackedAudioBehindItsTag) {
  const std::string tag = "ID3" + bytes("04000000000002abcd");
  EXPECT_EQ(media_signature(tag + bytes("fff15840")), signature_of("aac profile 1 rate 6 channels 1"));
  EXPECT_EQ(media_signature(tag + bytes("0b7700001c40e1")), signature_of("ac-3 rate 0 channels 15"));
  EXPECT_EQ(media_signature(tag + bytes("fffb9040")), signature_of("mpeg audio 13 rate 0 channels 2"));
}

TEST(Signature, ReadsOnlyTheFirstTracksOfAnInitSegment) {
  const auto box = [](const std::string& type, const std::string& content) {
    return bytes(fmt::format("{:08x}", content.size() + 8)) + type + content;
  };
  const std::string skipped(8, '\0');
  std::string tracks;
  for (int codec = 1000; codec < 2000; ++codec) {
    const std::string table = box("stbl", box("stsd", skipped + box(std::to_string(codec), "")));
    tracks += box("trak", box("mdia", box("hdlr", skipped + "vide") + box("minf", table)));
  }
  EXPECT_EQ(
      media_signature(box("ftyp", "") + box("moov", tracks)),
      signature_of(
          "1000, 1001, 1002, 1003, 1004, 1005, 1006, 1007, 1008, 1009, 1010, 1011, 1012, 1013, 1014, 1015"));
}

TEST(Signature, IsAsReleasesHaveStoredIt) {
  EXPECT_EQ(signature_of("avc1"), 485384705U);
}

RC_GTEST_PROP(Signature, IsZeroForBytesThatAreNotMedia, (const std::string& noise)) {
  RC_ASSERT(media_signature(noise) == 0U);
  RC_ASSERT(media_signature("G" + noise) == 0U);
}

}  // namespace
}  // namespace tidewave::media
