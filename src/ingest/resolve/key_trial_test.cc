#include "ingest/resolve/key_trial.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "support/encrypted.h"

namespace tidewave::ingest {
namespace {

using timeline::Format;

constexpr std::string_view kKey = "0123456789abcdef";
const std::string kAttributes = "METHOD=AES-128,IV=0x76767676767676767676767676767676";

Trial trial(Format format, const std::string& upload, std::string_view key, const std::string& attributes,
            const std::string& path = "s.ts") {
  return try_key({.path = path, .format = format, .keys = {{attributes, "k"}}}, "k", sample_of(upload),
                 sample_of(key));
}

TEST(KeyTrial, OnlyTheRightKeyOpensASegmentOfAnyFormatAndLength) {
  for (const auto& [format, start] : {std::pair{Format::kTs, "G"},
                                      {Format::kMp4, "....moof"},
                                      {Format::kAac, "ID3"},
                                      {Format::kAac, "\xff\xf1"},
                                      {Format::kAc3, "\x0b\x77"},
                                      {Format::kVtt, "WEBVTT"}}) {
    for (std::size_t count = 1; count <= 16; ++count) {
      std::string plain = start;
      plain.resize(format == Format::kTs ? 188 * count : 20 + count);
      const std::string upload = sealed(plain, kKey);
      EXPECT_EQ(trial(format, upload, kKey, kAttributes), Trial::kOpens) << plain.size();
      for (int other = 0; other < 200; ++other)
        ASSERT_EQ(trial(format, upload, fmt::format("{:16}", other), kAttributes), Trial::kFails);
    }
  }
}

TEST(KeyTrial, TheRightKeyNeverFailsForASegmentWhoseNameTellsNothing) {
  for (std::size_t size = 20; size < 36; ++size) {
    const auto with = [&](std::string plain) {
      plain.resize(size);
      return trial(Format::kTs, sealed(plain, kKey), kKey, kAttributes, "s.adts");
    };
    EXPECT_EQ(with("ID3"), Trial::kOpens) << size;
    EXPECT_NE(with("?"), Trial::kFails) << size;
  }
}

TEST(KeyTrial, ATransportStreamNeedsNoIv) {
  EXPECT_EQ(trial(Format::kTs, sealed(std::string(188, 'G'), kKey), kKey, "METHOD=AES-128,IV=0x1"),
            Trial::kOpens);
}

TEST(KeyTrial, IsNotPossibleForOtherMethodsAndSizes) {
  const std::string upload = sealed(std::string(188, 'G'), kKey);
  EXPECT_EQ(trial(Format::kTs, upload, kKey, "METHOD=SAMPLE-AES,IV=0x1"), Trial::kNotPossible);
  EXPECT_EQ(trial(Format::kTs, upload, kKey, kAttributes + ",KEYFORMAT=\"other\""), Trial::kNotPossible);
  EXPECT_EQ(trial(Format::kTs, upload + "x", kKey, kAttributes), Trial::kNotPossible);
  EXPECT_EQ(trial(Format::kTs, upload, "short", kAttributes), Trial::kNotPossible);
}

}  // namespace
}  // namespace tidewave::ingest
