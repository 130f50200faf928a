#include "overload/pacing/fair_share.h"

#include <gtest/gtest.h>

namespace tidewave::overload {
namespace {

class FairShareTest : public testing::Test {
 protected:
  Grant video(std::uint64_t number) { return shares_.charge(1, {number, 2s, 1, true}, false, now); }
  Grant audio(std::uint64_t number) { return shares_.charge(1, {number, 2s, 0.02, true, true}, false, now); }
  Grant rewound(std::uint64_t number) { return shares_.charge(1, {number, 2s, 1, false}, false, now); }

  Instant now{1h};

 private:
  FairShare shares_;
};

TEST_F(FairShareTest, TheVideoSpeaksForASessionThatAsksForItsAudioFirst) {
  audio(0);
  EXPECT_TRUE(video(0).votes);
  for (std::uint64_t number = 1; number < 10; ++number) {
    now += 2s;
    const Grant small = audio(number);
    EXPECT_TRUE(small.is_needed);
    EXPECT_FALSE(small.votes || small.advances);
    EXPECT_TRUE(video(number).votes);
  }
}

TEST_F(FairShareTest, VideoThatFallsBehindItsAudioIsStillNeeded) {
  video(0);
  audio(2);
  EXPECT_TRUE(video(1).is_needed);
}

TEST_F(FairShareTest, TheAudioSpeaksForAListener) {
  for (std::uint64_t number = 0; number < 10; ++number, now += 2s) EXPECT_TRUE(audio(number).votes);
}

TEST_F(FairShareTest, ASessionGetsFourSegmentsAtOnceAndNoVoteForAskingMore) {
  for (int nth = 0; nth < 4; ++nth) EXPECT_FALSE(video(0).is_excess);
  EXPECT_TRUE(video(0).is_excess);
  now += 2s;
  const Grant next = video(1);
  EXPECT_FALSE(next.is_excess || next.votes);
  now += 2s;
  EXPECT_TRUE(video(2).votes);
}

TEST_F(FairShareTest, ASessionThatRewindsGetsEight) {
  for (std::uint64_t number = 0; number < 8; ++number) EXPECT_FALSE(rewound(number).is_excess);
}

TEST_F(FairShareTest, OnlyASessionThatHasFetchedInRealTimeKeepsUp) {
  for (std::uint64_t number = 0; number < 10; ++number, now += 2600ms) EXPECT_FALSE(video(number).keeps_up);
  video(10);
  now += 2s;
  EXPECT_TRUE(video(11).keeps_up);
  now += 3s;
  EXPECT_TRUE(video(12).keeps_up);
}

}  // namespace
}  // namespace tidewave::overload
