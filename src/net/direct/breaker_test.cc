#include "net/direct/breaker.h"

#include <gtest/gtest.h>

#include "sim/world/world.h"

namespace tidewave::net::direct {
namespace {

class DirectBreaker : public testing::Test {
 protected:
  using enum Breaker::Verdict;

  void hand_over(Breaker::Verdict verdict) {
    const Handle trial = breaker.watch({[verdict] { return verdict; }, [this] { ++given_up; }});
    world.run_for(300ms);
  }

  sim::World world;
  Breaker breaker{world.add_host("edge")};
  int given_up = 0;
};

TEST_F(DirectBreaker, AdmitsOneUntilThatIsAnswered) {
  Breaker::Verdict verdict = kNotYet;
  ASSERT_TRUE(breaker.admits());
  const Handle probe = breaker.watch({[&] { return verdict; }, [] {}});
  EXPECT_FALSE(breaker.admits());
  verdict = kAnswered;
  EXPECT_TRUE(breaker.admits());
}

TEST_F(DirectBreaker, PausesLongerAfterEachSilentProbe) {
  for (const Duration pause : {10s, 20s, 40s}) {
    hand_over(kSilent);
    EXPECT_TRUE(breaker.has_tripped());
    world.run_for(pause - 1s);
    EXPECT_FALSE(breaker.admits());
    world.run_for(1s);
    EXPECT_TRUE(breaker.admits());
  }
  EXPECT_EQ(given_up, 3);
  hand_over(kAnswered);
  EXPECT_FALSE(breaker.has_tripped());
}

TEST_F(DirectBreaker, TripsOnlyWhenMostAreSilent) {
  for (int i = 0; i < 100; ++i) hand_over(i % 2 == 0 ? kAnswered : kSilent);
  EXPECT_TRUE(breaker.admits());
  EXPECT_EQ(given_up, 0);
  hand_over(kSilent);
  EXPECT_FALSE(breaker.admits());
  EXPECT_EQ(given_up, 1);
}

}  // namespace
}  // namespace tidewave::net::direct
