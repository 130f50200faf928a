#include <gtest/gtest.h>

#include "cache/fetch/filler.h"
#include "cache/parent.h"

namespace tidewave::cache {
namespace {

// As with a slate that loops.
TEST(AnnouncedFetch, OfEvictedBytesThatAreListedAtOnceAsksTheOrigin) {
  sim::World world;
  Broadcast broadcast;
  const Parent origin(world, "origin", broadcast);
  sim::Host& host = world.add_host("shield");
  metrics::Registry metrics;
  const auto plan = [&](const ObjectRef&) {
    return Filler::Plan{.route = {{origin.member().address, Source::Tier::kOrigin}}};
  };
  Filler filler(host, host, metrics, {.timeout = 30ms, .prefetch_timeout = 150ms, .pause = 100ms}, plan,
                1 << 30);
  const ObjectRef listed = broadcast.publish(0, 100'000);
  filler.prefetch(listed);
  world.run_for(1min);
  filler.set_memory_limit(0);
  filler.set_memory_limit(1 << 30);
  ASSERT_FALSE(filler.holds(listed));

  ObjectRef announced = listed;
  announced.is_announced = true;
  filler.prefetch(announced);
  bool has_come = false;
  filler.get(listed, [&](const Result<VerifiedBody>& body, Lookup) { has_come = body.has_value(); });
  world.run_for(1s);
  EXPECT_TRUE(has_come);
  EXPECT_EQ(origin.fetches.at(listed.digest()), 2);
}

}  // namespace
}  // namespace tidewave::cache
