#include <gmock/gmock.h>

#include "cache/tree.h"
#include "support/known_issue.h"

namespace tidewave::cache {
namespace {

// As a node's does, to half of its memory.
struct LimitedTransport : Transport {
  LimitedTransport(Transport& inner, std::size_t limit) : inner(inner), limit(limit) {}

  Handle send(const Address& to, Call call, Done done) override {
    call.max_reply_size = limit;
    return inner.send(to, std::move(call), std::move(done));
  }

  Transport& inner;
  std::size_t limit;
};

TEST(ASmallCache, FollowsATimelineThatIsLargerThanItsMemory) {
  Tree tree(1, 1, 0);
  for (std::size_t i = 0; i < LogPublisher::kFewEntries + 10; ++i) tree.broadcast.publish();
  const timeline::Master master{
      .variants = {{.bandwidth = 1, .other_attributes = std::string(1 << 20, 'x')}}};
  tree.broadcast.commit({{std::string(Broadcast::kChannel), timeline::SetMaster{master}}});
  sim::Host& host = tree.world.add_host("small");
  const auto catches_up_within = [&](std::size_t limit) {
    LimitedTransport transport(host, limit);
    metrics::Registry metrics;
    CachedTimeline replica(host, transport, metrics);
    EXPECT_TRUE(
        replica.absorb({.position = tree.broadcast.state().position()}, tree.origins[0].member().address));
    tree.world.run_for(5s);
    return replica.state().position() > 0;
  };
  ASSERT_TRUE(catches_up_within(2 << 20));
  EXPECT_KNOWN_ISSUE("timeline-outgrows-a-cache", catches_up_within(1 << 20), /*wanted=*/true,
                     /*today=*/false);
}

}  // namespace
}  // namespace tidewave::cache
