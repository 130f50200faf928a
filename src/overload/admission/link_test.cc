#include "overload/admission/link.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace tidewave::overload {
namespace {

constexpr double kDemand = 18e6;

class ALink : public testing::Test {
 protected:
  // Rates are in bytes a second.
  void tick(double released, double delivered, bool is_late, double waiting = 0) {
    const Votes votes = is_late ? Votes{.queued = deliveries} : Votes{.clear = deliveries};
    now += kTick;
    link.add({.elapsed = kTick,
              .released_bytes = released * to_seconds(kTick),
              .delivered_bytes = delivered * to_seconds(kTick),
              .paced_bytes = waiting,
              .on_link = votes,
              .lossy = drops ? votes : Votes{.clear = deliveries}},
             now);
    link.update(declared, demand, now);
  }

  // Viewers ask for kDemand, and what the pace lets go crosses a queue at `width`.
  void carry(double width, Duration span) {
    const double seconds = to_seconds(kTick);
    for (; span > 0s; span -= kTick) {
      const double released = std::min(waiting_ / seconds + kDemand, link.pace());
      const double delivered = std::min(queued / seconds + released, width);
      waiting_ += (kDemand - released) * seconds;
      queued += (released - delivered) * seconds;
      carried += delivered * seconds;
      tick(released, delivered, queued > 0.1 * width, waiting_);
    }
  }

  void SetUp() override {
    tick(kDemand, 0, false);  // What the viewers' paths hold.
    carry(2 * kDemand, 3s);
  }

  Link link;
  Instant now{1h};
  Link::Demand demand{kDemand, kDemand};
  double declared = kUnlimited;
  bool drops = true;
  double deliveries = 20;  // In each tick.
  double queued = 0;
  double carried = 0;

 private:
  double waiting_ = 0;
};

TEST_F(ALink, ThatIsDeclaredIsNeverGivenMore) {
  EXPECT_EQ(link.pace(), kUnlimited);
  declared = kDemand / 2;
  carry(2 * kDemand, 1s);
  EXPECT_EQ(link.capacity(), declared);
  EXPECT_LT(link.pace(), declared);
  EXPECT_GT(link.pace(), 0.9 * declared);
  EXPECT_GT(link.lag(), 900ms);
}

TEST_F(ALink, ThatCarriesAllThatThePacerGivesItIsNotTakenForNarrow) {
  // A greedy client's burst stays in its connections, and the pacer waits for that to drain.
  for (int nth = 0; nth < 6; ++nth) tick(4 * kDemand, 1.1 * kDemand, true);
  double least_pace = kUnlimited;
  for (int nth = 0; nth < 30; ++nth) {
    const double rate = std::min(kDemand, link.pace());
    least_pace = std::min(least_pace, rate);
    tick(rate, rate, true);
    ASSERT_GT(link.capacity(), 0.75 * kDemand) << nth;
  }
  EXPECT_LT(least_pace, kDemand / 2);
}

TEST_F(ALink, ThatIsHalvedIsFoundNarrowWhateverWasDeclared) {
  declared = 10 * kDemand;
  carry(kDemand / 2, 400ms);
  EXPECT_LT(link.capacity(), 0.6 * kDemand);
  EXPECT_GE(link.lag(), kRecent);
}

TEST_F(ALink, ThatHasJustBeenHalvedIsNotCreditedWithWhatItCarriedBefore) {
  for (int nth = 0; nth < 8; ++nth) tick(kDemand, kDemand / 2, nth > 5);
  for (int nth = 0; nth < 20; ++nth) {
    tick(kDemand / 4, kDemand / 2, true);
    ASSERT_LT(link.capacity(), 0.6 * kDemand) << nth;
  }
}

TEST_F(ALink, ThatDropsHasItsQueueDrainedAndIsKeptBusy) {
  carry(kDemand / 2, 1s);
  carried = 0;
  for (int nth = 0; nth < 60; ++nth) {
    carry(kDemand / 2, kTick);
    ASSERT_LT(queued, 0.15 * kDemand / 2) << nth;
  }
  EXPECT_GT(carried, 0.9 * 3 * kDemand / 2);
}

TEST_F(ALink, IsNotLeftIdleForClientsThatHaveDied) {
  for (int nth = 0; nth < 10; ++nth) tick(5 * kDemand, kDemand / 2, true);
  const double capacity = link.capacity();
  double sent = 0;
  for (int nth = 0; nth < 60; ++nth) {
    sent += link.pace() / 60;
    tick(link.pace(), link.pace(), false);
  }
  EXPECT_GT(sent, 0.6 * capacity);
}

TEST_F(ALink, ThatDropsNothingIsFoundNarrowAfterASecondLook) {
  drops = false;
  carry(kDemand / 2, 600ms);
  EXPECT_TRUE(link.is_suspect());
  EXPECT_EQ(link.capacity(), kUnlimited);
  carry(kDemand / 2, 300ms);
  EXPECT_LE(link.capacity(), 0.51 * kDemand);
}

TEST_F(ALink, OfASmallEdgeGetsLessThoughItDropsNothing) {
  drops = false;
  deliveries = 1;
  carry(2 * kDemand, 3s);
  carry(kDemand / 2, 1s);
  EXPECT_LE(link.pace(), kDemand / 2);
}

TEST_F(ALink, IsNotTakenForNarrowWhenAllPathsGrowLonger) {
  drops = false;
  for (int nth = 0; nth < 60; ++nth) {
    tick(kDemand, nth < 10 ? 0 : kDemand, true);
    ASSERT_GE(link.capacity(), kDemand) << nth;
  }
}

TEST_F(ALink, ThatABurstFillsIsAsWideAsItThenCarried) {
  drops = false;
  deliveries = 1;
  for (int nth = 0; nth < 20; ++nth) tick(kDemand, kDemand, false);
  for (int nth = 0; nth < 8; ++nth) tick(kDemand / 2, kDemand / 2, true);
  for (int nth = 0; nth < 20; ++nth) tick(4 * kDemand, 2 * kDemand, true);
  EXPECT_GT(link.capacity(), 1.7 * kDemand);
  EXPECT_LT(link.capacity(), 2.1 * kDemand);
}

TEST_F(ALink, IsProbedWithoutHoldingPlayersIfDownloadsWait) {
  for (int nth = 0; nth < 10; ++nth) tick(2 * kDemand, 1.5 * kDemand, true);
  for (int nth = 0; nth < 10; ++nth) tick(kDemand, 1.5 * kDemand, false);
  demand.wants_more = true;
  demand.filler = 10 * kDemand;
  for (int nth = 0; nth < 100 && !link.is_probing(); ++nth) carry(1.5 * kDemand, kTick);
  ASSERT_TRUE(link.is_probing());
  EXPECT_GT(link.pace(), link.capacity());
}

TEST_F(ALink, ThatNobodyAsksForAMomentIsNotTakenForNarrow) {
  drops = false;
  // A greedy client's burst stays unread, and then comes a lull.
  for (int nth = 0; nth < 16; ++nth) tick(3 * kDemand, 1.7 * kDemand, true);
  for (int nth = 0; nth < 30; ++nth) {
    tick(nth % 10 == 0 ? 4 * kDemand : 0, kDemand / 4, true);
    ASSERT_GT(link.capacity(), kDemand) << nth;
  }
}

// On a small edge one segment is more than the link's queue holds.
TEST_F(ALink, ThatDropsFromEachBurstIsMeasuredOnlyWhileItIsBusy) {
  deliveries = 1;
  carry(2 * kDemand, 3s);
  tick(0, kDemand, false);
  for (int nth = 0; nth < 120; ++nth) tick(nth % 12 == 0 ? 6 * kDemand : 0, nth % 12 < 6 ? kDemand : 0, true);
  EXPECT_GT(link.capacity(), 0.8 * kDemand);
}

}  // namespace
}  // namespace tidewave::overload
