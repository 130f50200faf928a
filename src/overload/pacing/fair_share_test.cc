#include "overload/pacing/fair_share.h"

#include <gtest/gtest.h>

namespace tidewave::overload {
namespace {

class FairShareTest : public testing::Test {
 protected:
  Grant video(std::uint64_t number, bool is_starting = false) {
    return shares_.charge(1, {number, 2s, 1, true}, is_starting, now);
  }
  Grant audio(std::uint64_t number) { return shares_.charge(1, {number, 2s, 0.02, true, true}, false, now); }
  Grant rewound(std::uint64_t number) { return shares_.charge(1, {number, 2s, 1, false}, false, now); }

  Grant after_handovers(std::uint32_t handovers, std::uint64_t number) {
    return shares_.charge(1, {.number = number, .duration = 2s, .is_live = true, .handovers = handovers},
                          false, now);
  }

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

TEST_F(FairShareTest, APlaceThatIsHandedOnHasOneShareWhichIsItsLatestSessions) {
  video(500);
  for (std::uint64_t number = 1; number < 10; ++number, now += 2s) {
    EXPECT_TRUE(after_handovers(2, number).is_needed);
    EXPECT_TRUE(after_handovers(1, 100 + number).is_excess);
    EXPECT_TRUE(video(500 + number).is_excess);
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

TEST_F(FairShareTest, ASessionThatHasSoughtBackIsAViewerLikeAnother) {
  video(100);
  for (std::uint64_t number = 0; number < 20; ++number) {
    now += 2s;
    const Grant grant = rewound(number);
    EXPECT_GE(grant.needed_by, now) << number;
    EXPECT_TRUE(grant.is_needed) << number;
    EXPECT_EQ(grant.media, 2s) << number;
  }
}

TEST_F(FairShareTest, OneOldSegmentOverAndOverComesAfterEveryPlayer) {
  rewound(0);
  for (int nth = 0; nth < 20; ++nth, now += 1s) rewound(0);
  EXPECT_GT(rewound(0).needed_by, now + 4s);
}

TEST_F(FairShareTest, WhatFillsALongBufferComesAfterEveryPlayer) {
  for (std::uint64_t number = 0; number < 6; ++number) rewound(number);
  EXPECT_GT(rewound(6).needed_by, now + 4s);
}

TEST_F(FairShareTest, AfterAnotherSeekItsFirstSegmentsAreAPlayersAgain) {
  for (std::uint64_t number = 0; number < 15; ++number, now += 1s) rewound(number);
  for (std::uint64_t number = 50; number < 53; ++number) EXPECT_LE(rewound(number).needed_by, now + 4s);
}

TEST_F(FairShareTest, ADownloadCountsAsOneViewer) {
  Duration media{};
  for (std::uint64_t number = 0; number < 100; ++number, now += 1s) media += rewound(number).media;
  EXPECT_NEAR(to_seconds(media), 100, 10);
}

TEST_F(FairShareTest, AReplayBesideTheLiveStreamDoublesWhatTheViewerCosts) {
  Duration media{};
  for (std::uint64_t number = 0; number < 50; ++number, now += 2s) {
    for (const Grant& grant : {video(100 + number), rewound(number)}) {
      EXPECT_TRUE(grant.is_needed) << number;
      media += grant.media;
    }
  }
  EXPECT_NEAR(to_seconds(media), 100, 10);
}

TEST_F(FairShareTest, ALateStartLengthensABufferUpToTwoSegments) {
  video(0, true);
  now += 1500ms;
  const Instant plays_from = now;
  const Grant second = video(1);
  EXPECT_EQ(second.needed_by + second.start_delay, plays_from + 2s);
  video(2);
  now += 1s;
  const Grant fourth = video(3);
  EXPECT_EQ(fourth.needed_by + fourth.start_delay, now + 4s);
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
