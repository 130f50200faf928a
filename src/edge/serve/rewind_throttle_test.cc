#include "edge/serve/rewind_throttle.h"

#include <gtest/gtest.h>

#include "sim/world/world.h"

namespace tidewave::edge {
namespace {

class Throttled : public testing::Test {
 protected:
  static constexpr std::uint64_t kLimit = 1'000'000;

  struct Sink : http::ReplySink {
    void reply(std::uint64_t /*ticket*/, http::Response /*response*/) override {}
    bool wants(std::uint64_t /*ticket*/) const override { return true; }
    void limit_output(std::uint64_t /*ticket*/, std::optional<std::size_t> bytes) override {
      is_limited = bytes.has_value();
    }

    bool is_limited = false;
  };

  // Gives the time that a segment of 2 s takes.
  Duration fetch(std::uint64_t number, std::size_t bit_rate, std::uint64_t limit = kLimit) {
    const Instant began = host.now();
    const auto sink = std::make_shared<Sink>();
    const Duration time = throttle.plan(1, {number, 2s, bit_rate / 4}, limit, began);
    if (time > 0s) throttle.spread({sink, 0}, bit_rate / 4, time, began);
    EXPECT_TRUE(world.run_until([&] { return !sink->is_limited; }, 1min));
    throttle.forget_idle(host.now());
    return host.now() - began;
  }

  sim::World world;
  sim::Host& host = world.add_host("edge");
  double released = 0;
  RewindThrottle throttle{host, [this](double bytes) { released += bytes; }};
};

TEST_F(Throttled, AVariantThatFitsComesAQuarterFasterThanTheLimit) {
  EXPECT_EQ(fetch(0, kLimit), 0s);
  EXPECT_EQ(fetch(1, kLimit), 0s);
  EXPECT_NEAR(to_seconds(fetch(2, kLimit)), 1.6, 0.11);
  EXPECT_EQ(released, 250'000);
  EXPECT_EQ(fetch(3, kLimit, 0), 0s);
}

TEST_F(Throttled, APlayerThatKeepsItsVariantGetsRealTimeAndKeepsASegmentInHand) {
  const Instant began = host.now();
  for (int number = 0; number < 500; ++number) {
    world.run_for(world.between(0s, 400ms));
    fetch(number, 8 * kLimit);
    ASSERT_TRUE(number < 2 || began + number * 2s - host.now() > 1500ms) << number;
  }
  EXPECT_GT(host.now() - began, 990s);
}

TEST_F(Throttled, APlayerThatLoadedFarAheadAndRestedIsSlowedToo) {
  for (int number = 0; number < 15; ++number) fetch(number, 8 * kLimit, 0);
  world.run_for(20s);
  EXPECT_NEAR(to_seconds(fetch(15, 8 * kLimit)), 2, 0.11);
}

TEST_F(Throttled, TheBufferFillsAtFullSpeedAfterASeek) {
  for (const std::uint64_t first : {100, 500, 20}) {
    EXPECT_EQ(fetch(first, 8 * kLimit), 0s);
    EXPECT_EQ(fetch(first + 1, 8 * kLimit), 0s);
    EXPECT_GE(fetch(first + 2, 8 * kLimit), 2s);
  }
}

TEST(RewindLimit, IsTheCeilingOrHalfTheTopWhileOldSegmentsAreLate) {
  EXPECT_EQ(RewindThrottle::limit_for(0, false, 8), 0);
  EXPECT_EQ(RewindThrottle::limit_for(8, false, 8), 0);
  EXPECT_EQ(RewindThrottle::limit_for(6, false, 8), 6);
  EXPECT_EQ(RewindThrottle::limit_for(0, true, 8), 4);
  EXPECT_EQ(RewindThrottle::limit_for(3, true, 8), 3);
}

}  // namespace
}  // namespace tidewave::edge
