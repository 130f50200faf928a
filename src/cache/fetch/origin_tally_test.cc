#include "cache/fetch/origin_tally.h"

#include <gtest/gtest.h>

namespace tidewave::cache {
namespace {

TEST(OriginTally, HoldsAShieldToItsRequestsUntilItsFaultIsOver) {
  OriginTally tally;
  const Digest lost = Digest::of("lost");
  const Digest later = Digest::of("later");
  const Instant start{1h};
  tally.asked(lost, {}, start);
  tally.asked(lost, {}, start + 1s);
  tally.delivered(later, start + 2s);
  EXPECT_EQ(tally.requests_left(lost), 0);
  tally.delivered(later, start + 11s);
  EXPECT_EQ(tally.requests_left(lost), 2);
  tally.asked(lost, {}, start + 12s);
  EXPECT_EQ(tally.requests_left(lost), 1);
}

}  // namespace
}  // namespace tidewave::cache
