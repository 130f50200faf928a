#include "ingest/parts/cutter.h"

#include <gtest/gtest.h>

#include "ingest/parts/name_series.h"
#include "support/segments.h"
#include "timeline/parts.h"

namespace tidewave::ingest {
namespace {

using segments::detail::box;

std::string nth_chunk(int index) {
  return segments::fmp4_segment({.start = index * 500ms, .length = 500ms, .payload = "frames"});
}

TEST(PartCutter, CutsAsSoonAsAChunkIsWhole) {
  const std::vector<std::string> parts{box("styp", "msdh") + nth_chunk(0), box("prft", "time") + nth_chunk(1),
                                       box("free", "")};
  PartCutter cutter;
  std::string so_far;
  for (const std::string& part : parts) {
    for (const char byte : part) {
      ASSERT_TRUE(cutter.cut(so_far, false).empty());
      so_far += byte;
    }
    const auto cuts = cutter.cut(so_far, &part == &parts.back());
    ASSERT_EQ(cuts.size(), 1);
    EXPECT_EQ(cuts[0].body.bytes().view(), part);
    EXPECT_EQ(cuts[0].part.object.digest, Digest::of(part));
    EXPECT_EQ(cuts[0].part.running_digest, Digest::of(so_far));
  }
}

TEST(PartCutter, PutsAllBeyondTheLimitInTheLastPart) {
  std::string upload;
  for (int index = 0; index < 1000; ++index) upload += nth_chunk(index);
  const auto cuts = PartCutter().cut(upload, true);
  ASSERT_EQ(cuts.size(), timeline::kMaxParts);
  EXPECT_EQ(cuts.back().part.running_digest, Digest::of(upload));
}

TEST(PartCutter, FindsSyncSamplesWhereverTheirFlagsStand) {
  const auto is_independent = [](std::string_view header, std::string_view run) {
    using segments::detail::hex;
    const std::string chunk =
        box("moof", box("traf", box("tfhd", hex(header)) + box("trun", hex(run)))) + box("mdat", "");
    return PartCutter().cut(chunk, false).at(0).part.independent;
  };
  const std::string_view says_not_sync = "00020028000000010000020001010000";
  EXPECT_FALSE(is_independent(says_not_sync, "000000010000000100000000"));
  EXPECT_TRUE(is_independent(says_not_sync, "00000005000000010001000002000000"));
  EXPECT_TRUE(is_independent(says_not_sync, "000007010000000100010000000100000001000002000000"));
  EXPECT_TRUE(is_independent("00020028000000010001000002000000", "000000010000000100000000"));
  EXPECT_FALSE(is_independent("0002000000000001", "000000010000000100000000"));
}

TEST(NameSeries, TellsRenditionsApart) {
  EXPECT_TRUE(is_of_series("s0-00008.m4s", "s0-00009.m4s", "s0-00010.m4s"));
  EXPECT_TRUE(is_of_series("0-8-seg-8-0.m4s", "0-9-seg-9-0.m4s", "0-10-seg-10-0.m4s"));
  EXPECT_TRUE(is_of_series("a/95232.m4s", "a/191488.m4s", "a/287744.m4s"));
  EXPECT_TRUE(is_of_series("s8", "s9", "s9"));
  EXPECT_FALSE(is_of_series("s0-00008.m4s", "s0-00009.m4s", "s1-00010.m4s"));
  EXPECT_FALSE(is_of_series("v0008.m4s", "v0009.m4s", "v1010.m4s"));
  EXPECT_FALSE(is_of_series("a8.m4s", "a9.m4s", "b10.m4s"));
  EXPECT_FALSE(is_of_series("a8.m4s", "a9.m4s", "a10.m4s.tmp"));
  EXPECT_FALSE(is_of_series("", "a9.m4s", "a10.m4s"));
  EXPECT_FALSE(is_of_series("", "", ""));
}

}  // namespace
}  // namespace tidewave::ingest
