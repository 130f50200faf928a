#include "media/key_frame.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>

#include "support/segments.h"

namespace tidewave::media {
namespace {

using namespace std::string_view_literals;

TEST(KeyFrame, IsTheVideosThoughSoundComesFirstAndIsLarger) {
  using segments::detail::box;
  using segments::detail::hex;
  const auto fragment = [](int offset, int size, std::string_view later_flags) {
    return box("traf", box("tfhd", hex(fmt::format("0002003000000001{:08x}{}", size, later_flags))) +
                           box("trun", hex(fmt::format("0000000500000002{:08x}02000000", offset))));
  };
  const std::string sound = fragment(200, 340, "02000000");
  const std::string data = box("mdat", std::string(2000, 0));
  EXPECT_EQ(key_frame_end(box("moof", sound + fragment(880, 60, "01010000")) + data), 940);
  EXPECT_EQ(key_frame_end(box("moof", fragment(140, 30, "01010000") + sound) + data), 170);
  EXPECT_EQ(key_frame_end(box("moof", sound + fragment(880, 60, "02000000")) + data), 940);
}

TEST(KeyFrame, IsNoPredictedFrameThatHasParameterSets) {
  const std::tuple<const char*, std::string_view, std::string_view> cases[] = {
      {"gstreamer-h264.ts", "\0\0\1\x65"sv, "\0\0\1\x41\x9A"sv},
      {"ffmpeg9-hevc-ec3.ts", "\0\0\1\x28"sv, "\0\0\1\x02"sv}};
  for (const auto& [name, key, predicted] : cases) {
    std::ifstream file(fmt::format("{}/../fuzz/corpus/segment_fuzz/{}", TIDEWAVE_TEST_DATA, name));
    std::string bytes(std::istreambuf_iterator<char>(file), {});
    EXPECT_GT(key_frame_end(bytes), 0) << name;
    const std::size_t at = std::min(bytes.find(key), bytes.find("\0\0\1\x2A"sv));
    ASSERT_NE(at, std::string::npos) << name;
    EXPECT_EQ(key_frame_end(bytes.replace(at, predicted.size(), predicted)), 0) << name;
  }
}

}  // namespace
}  // namespace tidewave::media
