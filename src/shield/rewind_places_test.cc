#include <gtest/gtest.h>

#include "cache/tree.h"

namespace tidewave::cache {
namespace {

TEST(RewindPlaces, TwoShieldsThatAreAskedForEachOthersSegmentsDoNotWaitForEachOther) {
  constexpr int kAsked = 200;
  Tree tree(1, 2, 1);
  for (int count = 0; count < kAsked + 10; ++count) tree.broadcast.publish();
  tree.broadcast.commit({}, 10s);
  for (Tree::ShieldNode& shield : tree.shields) tree.restart(shield);
  tree.world.run_for(2s);
  int served = 0;
  std::vector<Handle> calls;
  for (timeline::Number number = 0; number < kAsked; ++number) {
    const ObjectRef ref = tree.broadcast.ref(0, number);
    calls.push_back(tree.edges.front().host.send(
        {tree.ranked(ref, 1).host.name(), 80}, {.target = ShieldFill::target(ref)},
        [&](const Result<http::Response>& reply) { served += reply && reply->status == 200 ? 1 : 0; }));
  }
  tree.world.run_for(250ms);
  EXPECT_EQ(served, kAsked);
}

TEST(RewindPlaces, ABusyOriginDoesNotCapTheRateOfSmallSegments) {
  constexpr int kAsked = 1000;
  Tree tree(1, 1, 1);
  for (int count = 0; count < kAsked + 10; ++count) tree.broadcast.publish();
  tree.broadcast.commit({}, 10s);
  tree.restart(tree.shields.front());
  tree.world.run_for(2s);
  // Its quickest round trips are still short.
  for (Parent& origin : tree.origins) tree.world.link(origin.host, tree.shields.front().host).delay = 100ms;
  int served = 0;
  std::vector<Handle> calls;
  for (timeline::Number number = 0; number < kAsked; ++number) {
    const ObjectRef ref = tree.broadcast.ref(0, number);
    calls.push_back(tree.edges.front().host.send({tree.shields.front().host.name(), 80}, {.target = ShieldFill::target(ref)},
                                 [](const Result<http::Response>&) {}));
  }
  tree.world.run_for(900ms);
  for (timeline::Number number = 0; number < kAsked; ++number)
    served += tree.origin_fetches(tree.broadcast.ref(0, number));
  EXPECT_EQ(served, kAsked);
}

}  // namespace
}  // namespace tidewave::cache
