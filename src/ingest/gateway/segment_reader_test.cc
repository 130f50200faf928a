#include "ingest/gateway/segment_reader.h"

#include <gtest/gtest.h>

#include "support/encrypted.h"
#include "support/segments.h"

namespace tidewave::ingest {
namespace {

TEST(SegmentReader, ReadsEachContainerUnderAKeyThatItsChannelWasSent) {
  constexpr std::string_view kKey = "0123456789abcdef";
  UploadedKeys keys;
  const auto read = [&](const std::string& channel, std::string_view upload) {
    return keys.reader_for(channel, upload)
        .describe("0.ts", VerifiedBody::at_ingest(Bytes(std::string(upload))))
        .reading;
  };
  read("match", kKey);
  read("match", "the next one.key");
  for (const auto build :
       {segments::ts_segment, segments::fmp4_init, segments::fmp4_segment, segments::packed_audio}) {
    const std::string plain = build({.start = 8s});
    const media::Reading without_key = read("other", sealed(plain, kKey));
    EXPECT_EQ(without_key.container, media::Container::kUnknown);
    media::Reading expected = media::read(plain);
    ASSERT_NE(expected.container, media::Container::kUnknown);
    expected.content = without_key.content;
    EXPECT_EQ(read("match", sealed(plain, kKey)), expected);
  }
}

}  // namespace
}  // namespace tidewave::ingest
