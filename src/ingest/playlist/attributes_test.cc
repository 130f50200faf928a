#include "ingest/playlist/attributes.h"

#include <gmock/gmock.h>

#include "manifest/attributes.h"

namespace tidewave::ingest {
namespace {

using manifest::attributes_of;
using timeline::GroupType;

TEST(Attributes, OfAVariantBecomeFieldsAndTextAgain) {
  const std::string text =
      R"(BANDWIDTH=900,AVERAGE-BANDWIDTH=800,RESOLUTION=64x36,CODECS="avc1.64001f,ec-3",)"
      R"(FRAME-RATE=29.970,AUDIO="a,b",SUBTITLES="s",CLOSED-CAPTIONS=NONE,X-NOTE="AUDIO=")";
  const auto variant = with_attributes(timeline::Variant{.bandwidth = 900}, text);
  EXPECT_EQ(variant, (timeline::Variant{.bandwidth = 900,
                                        .average_bandwidth = 800,
                                        .codecs = {"avc1.64001f", "ec-3"},
                                        .width = 64,
                                        .height = 36,
                                        .frame_rate = 29.97,
                                        .groups = {{GroupType::kAudio, "a,b"}, {GroupType::kSubtitles, "s"}},
                                        .other_attributes = R"(CLOSED-CAPTIONS=NONE,X-NOTE="AUDIO=")"}));
  EXPECT_EQ(attributes_of(variant), text);
  EXPECT_THAT(attributes_of(variant, "p1-"),
              testing::HasSubstr(R"(AUDIO="p1-a,b",SUBTITLES="p1-s",CLOSED-CAPTIONS=NONE,)"));
}

TEST(Attributes, OfAnAlternativeBecomeFieldsAndTextAgain) {
  const std::string text =
      R"(TYPE=SUBTITLES,GROUP-ID="s",NAME="Français",LANGUAGE="fr",AUTOSELECT=YES,DEFAULT=NO,FORCED=YES)";
  const auto alternative = with_attributes(timeline::Alternative{}, text);
  EXPECT_EQ(alternative, (timeline::Alternative{.type = GroupType::kSubtitles,
                                                .group = "s",
                                                .name = "Français",
                                                .language = "fr",
                                                .autoselect = true,
                                                .other_attributes = "DEFAULT=NO,FORCED=YES"}));
  EXPECT_EQ(attributes_of(alternative), text);
}

TEST(Attributes, OfAKeyBecomeFieldsAndTextAgain) {
  const auto key = with_attributes(
      timeline::Key{},
      R"(KEYFORMATVERSIONS="1",KEYFORMAT="urn:uuid:e",IV=0Xa4b,KEYID=0x6964,URI="data:,a",METHOD=SAMPLE-AES)");
  EXPECT_EQ(key, (timeline::Key{.method = "SAMPLE-AES",
                                .uri = "data:,a",
                                .format = "urn:uuid:e",
                                .id = "6964",
                                .iv = "a4b",
                                .other_attributes = R"(KEYFORMATVERSIONS="1")"}));
  EXPECT_EQ(
      attributes_of(key),
      R"(METHOD=SAMPLE-AES,URI="data:,a",KEYID=0x6964,IV=0xa4b,KEYFORMAT="urn:uuid:e",KEYFORMATVERSIONS="1")");
}

TEST(Attributes, WhoseValuesFitNoFieldArePassedOn) {
  for (const char* text : {"BANDWIDTH=0,RESOLUTION=64x0", "BANDWIDTH=7,RESOLUTION=70000x1,FRAME-RATE=0"})
    EXPECT_EQ(attributes_of(with_attributes(timeline::Variant{}, text)), text);
  const std::string atmos = R"(TYPE=AUDIO,GROUP-ID="a",NAME="a",CHANNELS="16/JOC")";
  EXPECT_EQ(attributes_of(with_attributes(timeline::Alternative{}, atmos)), atmos);
  const std::string key = R"(METHOD=SAMPLE-AES,KEYID="a-b")";
  EXPECT_EQ(attributes_of(with_attributes(timeline::Key{}, key)), key);
}

}  // namespace
}  // namespace tidewave::ingest
