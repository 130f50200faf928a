// What viewers get of a segment whose sample has swallowed a hole.
#include "push/push_fixture.h"
#include "support/damaged_segments.h"

namespace tidewave::push {
namespace {

using segments::fmp4_frames;
using segments::frames_of;

class PushMends : public testing::Test, public PushRig {
 protected:
  // Four segments of 2 s, of which the third holds a leap of 60 s. Gives what the origins should serve.
  std::vector<std::string> send_leap(std::string_view key_tag) {
    put("init.mp4", segments::fmp4_init({}));
    std::string text =
        fmt::format("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MAP:URI=\"init.mp4\"\n{}", key_tag);
    std::vector<std::string> wanted;
    for (int number = 0; number < 4; ++number) {
      wait(2s + (number == 2 ? pause : 0s));
      const segments::Clip clip{.start = number * 2s + (number > 2 ? 60s : 0s)};
      const Duration leap = number == 2 ? 60s : 0s;
      put(fmt::format("{}.m4s", number), fmp4_frames(clip, {frames_of(2s, leap, 1s)}));
      put("v.m3u8", text += fmt::format("#EXTINF:{},\n{}.m4s\n", (2s + leap) / 1s, number));
      wanted.push_back(fmp4_frames(clip, {frames_of(2s)}));
    }
    EXPECT_EQ(loss(), "");
    return wanted;
  }

  void expect_served(const std::vector<std::string>& wanted) {
    for (std::size_t origin = 0; origin < 3; ++origin) {
      const timeline::Track& track = *event(origin).tracks.at(0);
      ASSERT_EQ(track.next, wanted.size());
      for (timeline::Number number = 0; number < track.next; ++number) {
        EXPECT_EQ(track.at(number).object.digest, Digest::of(wanted[number])) << number;
        EXPECT_EQ(track.at(number).duration, 2s) << number;
        EXPECT_EQ(track.at(number).breaks, number == 3) << number;
      }
    }
    EXPECT_THAT(reports, testing::Contains(testing::HasSubstr("a hole or a leap")));
  }

  Duration pause{};  // So much of the leap takes time.
};

TEST_F(PushMends, ALeapBeforeItsChecksumIsFixed) {
  expect_served(send_leap(""));
  EXPECT_EQ(event(0).tracks.at(0)->at(2).after_hole, 0s);
}

TEST_F(PushMends, AHoleAndSaysHowMuchOfTheSegmentFollowsIt) {
  pause = 5s;
  expect_served(send_leap(""));
  const timeline::Slot& slot = event(0).tracks.at(0)->at(2);
  EXPECT_EQ(slot.after_hole, 960ms);
  EXPECT_EQ(slot.markers, nullptr);
}

TEST_F(PushMends, ALeapInEncryptedSamples) {
  expect_served(send_leap(
      "#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"skd://key\",KEYFORMAT=\"com.apple.streamingkeydelivery\"\n"));
}

}  // namespace
}  // namespace tidewave::push
