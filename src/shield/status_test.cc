// What a shield says of itself.
#include <gmock/gmock.h>

#include "cache/tree.h"

namespace tidewave::cache {
namespace {

TEST(ShieldStatus, SaysThatItGetsTheTimelineButNoSegments) {
  Tree tree(1, 1, 1);
  const auto problems_after_five_segments = [&] {
    for (int round = 0; round < 5; ++round) {
      tree.broadcast.publish();
      tree.world.run_for(2s);
    }
    return tree.shields[0].shield->status().problems;
  };
  EXPECT_THAT(problems_after_five_segments(), testing::IsEmpty());
  for (Parent& origin : tree.origins) origin.read_time = 1h;
  EXPECT_THAT(problems_after_five_segments(),
              testing::Contains(testing::Field(&Problem::text, testing::HasSubstr("but no segments"))));
  for (Parent& origin : tree.origins) origin.read_time = 0s;
  EXPECT_THAT(problems_after_five_segments(), testing::IsEmpty());
}

}  // namespace
}  // namespace tidewave::cache
