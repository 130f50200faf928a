#include <gtest/gtest.h>

#include "cache/tree.h"
#include "support/known_issue.h"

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

// Until a shield has asked for so many small segments, once the origins have become slower to answer.
Duration time_to_ask_for(timeline::Number count, Duration delay) {
  Tree tree(1, 1, 1);
  for (timeline::Number number = 0; number < count + 10; ++number) tree.broadcast.publish();
  tree.broadcast.commit({}, 10s);
  Tree::ShieldNode& shield = tree.shields.front();
  tree.restart(shield);
  tree.world.run_for(2s);
  for (Parent& origin : tree.origins) tree.world.link(origin.host, shield.host).delay = delay;
  std::vector<Handle> calls;
  calls.reserve(count);
  for (timeline::Number number = 0; number < count; ++number) {
    calls.push_back(tree.edges.front().host.send(
        {shield.host.name(), 80}, {.target = ShieldFill::target(tree.broadcast.ref(0, number))},
        [](const Result<http::Response>&) {}));
  }
  const Duration began = tree.world.elapsed();
  for (timeline::Number number = 0; number < count; ++number) {
    const ObjectRef ref = tree.broadcast.ref(0, number);
    if (!tree.world.run_until([&] { return tree.origin_fetches(ref) > 0; }, 10s)) return 1h;
  }
  return tree.world.elapsed() - began;
}

TEST(RewindPlaces, ABusyOriginDoesNotHoldSmallSegmentsToAFewAtATime) {
  EXPECT_LT(time_to_ask_for(1000, 100ms) / 1ms, 900);
}

// Each of them needs a segment every 2 s.
TEST(RewindPlaces, ThousandsWhoSeekAtOnceAreKeptUpWithOnBusyMachines) {
  EXPECT_KNOWN_ISSUE("cold-seeks-stall", time_to_ask_for(2400, 150ms) / 1ms, /*wanted=*/testing::Le(2000),
                     /*today=*/testing::Le(3200));
}

}  // namespace
}  // namespace tidewave::cache
