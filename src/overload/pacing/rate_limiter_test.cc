#include "overload/pacing/rate_limiter.h"

#include <gtest/gtest.h>

#include "sim/world/world.h"

namespace tidewave::overload {
namespace {

TEST(RateLimiter, KeepsItsRateOnALoopThatIsOftenHeldUp) {
  sim::World world(1);
  sim::Host& host = world.add_host("edge");
  RateLimiter limiter(host);
  limiter.set_rate(1e6);
  int released = 0;
  for (int nth = 0; nth < 2000; ++nth)
    limiter.wait(host.now(), {1000, host.now(), [] { return true; }, [&] { ++released; }});
  for (int round = 0; round < 10; ++round) {
    host.pause();
    world.run_for(90ms);
    host.resume();
    world.run_for(10ms);
  }
  EXPECT_NEAR(released, 1000, 20);
}

}  // namespace
}  // namespace tidewave::overload
