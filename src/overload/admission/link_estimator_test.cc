#include "overload/admission/link_estimator.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace tidewave::overload {
namespace {

constexpr double kDemand = 18e6;

class Link : public testing::Test {
 protected:
  // Rates are in bytes a second.
  void tick(double released, double delivered, bool is_late, double claimed = kDemand) {
    const Votes votes = is_late ? Votes{.queued = 20} : Votes{.clear = 20};
    now += kTick;
    estimator.add({.elapsed = kTick,
                   .released_bytes = released * to_seconds(kTick),
                   .delivered_bytes = delivered * to_seconds(kTick),
                   .claimed_rate = claimed,
                   .on_link = votes,
                   .lossy = drops ? votes : Votes{.clear = 20},
                   .real_time = {.clear = in_time}},
                  now);
    estimator.update({kDemand, kDemand}, now);
  }

  void SetUp() override {
    for (int nth = 0; nth < 60; ++nth) tick(kDemand, kDemand, false);
  }

  LinkEstimator estimator;
  Instant now{1h};
  bool drops = true;
  double in_time = 0;  // A few such votes in each tick make it a small edge, which measures for longer.
};

TEST_F(Link, ThatCarriesAllThatThePacerGivesItIsNotTakenForNarrow) {
  // A greedy client's burst stays in its connections, and the pacer waits for that to drain.
  for (int nth = 0; nth < 6; ++nth) tick(4 * kDemand, 1.1 * kDemand, true);
  double least_pace = kUnlimited;
  for (int nth = 0; nth < 30; ++nth) {
    const double rate = std::min(kDemand, estimator.pace());
    least_pace = std::min(least_pace, rate);
    tick(rate, rate, true);
    ASSERT_GT(estimator.carried_while_late(), (1 - kLateShare) * kDemand) << nth;
  }
  EXPECT_LT(least_pace, kDemand / 2);
}

TEST_F(Link, ThatIsHalvedIsFoundNarrow) {
  double least = kUnlimited;
  for (int nth = 0; nth < 30; ++nth) {
    tick(std::min(kDemand, estimator.pace()), std::min(kDemand / 2, estimator.pace()), true);
    least = std::min({least, estimator.carried_while_late(), estimator.capacity()});
  }
  EXPECT_LT(least, (1 - kLateShare) * kDemand);
}

TEST_F(Link, ThatHasJustBeenHalvedIsNotCreditedWithWhatItCarriedBefore) {
  for (int nth = 0; nth < 8; ++nth) tick(kDemand, kDemand / 2, nth > 5);
  for (int nth = 0; nth < 20; ++nth) {
    tick(kDemand / 4, kDemand / 2, true);
    ASSERT_LT(estimator.capacity(), 0.6 * kDemand) << nth;
  }
}

TEST_F(Link, GetsNothingMoreWhileThoseUnderWayHaveUseForAllOfIt) {
  for (int nth = 0; nth < 30; ++nth) tick(kDemand, kDemand / 2, true, 5 * kDemand);
  EXPECT_EQ(estimator.pace(), 0);
  EXPECT_FALSE(estimator.is_idle());
  tick(0, kDemand / 2, true, 0);
  EXPECT_GT(estimator.pace(), 0);
  EXPECT_TRUE(estimator.is_idle());
}

TEST_F(Link, IsNotLeftIdleForClientsThatHaveDied) {
  for (int nth = 0; nth < 10; ++nth) tick(kDemand / 2, kDemand / 2, true, 5 * kDemand);
  const double capacity = estimator.capacity();
  double sent = 0;
  for (int nth = 0; nth < 60; ++nth) {
    sent += estimator.pace() / 60;
    tick(estimator.pace(), estimator.pace(), false, 5 * kDemand);
  }
  EXPECT_GT(sent, 0.6 * capacity);
}

TEST_F(Link, ThatDropsNothingGetsLessBeforeItIsKnownToBeFull) {
  drops = false;
  for (int nth = 0; nth < 6; ++nth) tick(2 * kDemand, kDemand / 2, true, 5 * kDemand);
  EXPECT_FALSE(estimator.is_full());
  EXPECT_LE(estimator.pace(), kDemand / 2);
}

TEST_F(Link, ThatABurstFillsIsAsWideAsItThenCarried) {
  drops = false;
  in_time = 1;
  for (int nth = 0; nth < 20; ++nth) tick(kDemand, kDemand, false);
  for (int nth = 0; nth < 8; ++nth) tick(kDemand / 2, kDemand / 2, true);
  for (int nth = 0; nth < 20 && !estimator.is_full(); ++nth) tick(4 * kDemand, 2 * kDemand, true);
  EXPECT_GT(estimator.capacity(), 1.7 * kDemand);
}

TEST_F(Link, ThatNobodyAsksForAMomentIsNotTakenForNarrow) {
  drops = false;
  // A greedy client's burst stays unread, and then comes a lull.
  for (int nth = 0; nth < 16; ++nth) tick(3 * kDemand, 1.7 * kDemand, true);
  for (int nth = 0; nth < 30; ++nth) {
    tick(nth % 10 == 0 ? 4 * kDemand : 0, kDemand / 4, true, 0);
    ASSERT_GT(std::min(estimator.carried_while_late(), estimator.capacity()), kDemand) << nth;
  }
}

}  // namespace
}  // namespace tidewave::overload
