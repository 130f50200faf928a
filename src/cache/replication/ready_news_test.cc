#include "cache/replication/ready_news.h"

#include <gtest/gtest.h>

namespace tidewave::cache {
namespace {

class ReadyAtAShield : public testing::Test {
 protected:
  // What the next probe says of the site, or zero.
  timeline::Position passed_on(timeline::Position through, Duration after = 50ms) {
    hurries = news.hear("north", {through}, state, positions, now += after);
    return news.take()["north"].through;
  }

  ReadyNews news;
  timeline::State state;
  ReadyNews::Positions positions{.own = 10, .of_last_origin = 10};
  Instant now;
  bool hurries = false;
};

TEST_F(ReadyAtAShield, IsPassedOnWhenItChangesAndRepeatedSeldom) {
  EXPECT_EQ(passed_on(5), 5);
  EXPECT_TRUE(hurries);
  EXPECT_EQ(passed_on(5), 0);
  EXPECT_EQ(passed_on(6), 6);
  EXPECT_EQ(passed_on(4), 0);
  EXPECT_EQ(passed_on(4, ReadyNews::kRepeat), 6) << "the other relay had been further";
  EXPECT_FALSE(hurries);
}

TEST_F(ReadyAtAShield, IsRepeatedUntilEveryOriginHasReachedIt) {
  positions.of_last_origin = 9;
  EXPECT_EQ(passed_on(10), 10);
  EXPECT_EQ(passed_on(10), 10);
  positions.of_last_origin = 10;
  EXPECT_EQ(passed_on(10), 10);
  EXPECT_EQ(passed_on(10), 0);
  EXPECT_EQ(passed_on(11), 11) << "beyond the shield's own position";
}

TEST_F(ReadyAtAShield, OfManySitesWaitsForTheRegularProbe) {
  for (std::size_t site = 0; site < ReadyNews::kManySites; ++site)
    news.hear(std::to_string(site), {1}, state, positions, now);
  EXPECT_EQ(passed_on(5), 5);
  EXPECT_FALSE(hurries);
}

}  // namespace
}  // namespace tidewave::cache
