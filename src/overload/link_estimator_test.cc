#include "overload/link_estimator.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace tidewave::overload {
namespace {

constexpr double kDemand = 18e6;

class Link : public testing::Test {
 protected:
  // Rates are in bytes a second.
  void tick(double released, double delivered, bool is_late) {
    const Votes votes = is_late ? Votes{.queued = 20} : Votes{.clear = 20};
    now += kTick;
    estimator.add({.elapsed = kTick,
                   .released_bytes = released * to_seconds(kTick),
                   .delivered_bytes = delivered * to_seconds(kTick),
                   .on_link = votes,
                   .lossy = votes},
                  now);
    estimator.update({kDemand, kDemand}, now);
  }

  void SetUp() override {
    for (int nth = 0; nth < 60; ++nth) tick(kDemand, kDemand, false);
  }

  LinkEstimator estimator;
  Instant now{1h};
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

}  // namespace
}  // namespace tidewave::overload
