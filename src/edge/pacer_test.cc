#include "edge/pacer.h"

#include <gtest/gtest.h>

#include "sim/world/world.h"

namespace tidewave::edge {
namespace {

constexpr std::size_t kSegment = 10'000;

// A link that delivers 100 segments a second, in the order in which they are let go.
class PacedLink : public testing::Test {
 protected:
  struct Viewer : http::ReplySink {
    explicit Viewer(PacedLink& link) : link(link) {}
    void reply(std::uint64_t /*ticket*/, http::Response /*response*/) override {}
    bool wants(std::uint64_t /*ticket*/) const override { return true; }
    std::size_t undelivered() const override { return link.host.now() < delivered ? 2 * kSegment : 0; }

    void limit_output(std::optional<std::size_t> bytes) override {
      const Instant now = link.host.now();
      if (bytes != 0) longest_silence = std::max(longest_silence, now - heard);
      heard = now;
      delivered = bytes ? Instant::max() : link.carry() + own_delay;
      if (!bytes) link.longest_wait = std::max(link.longest_wait, now - asked);
    }

    PacedLink& link;
    Instant asked = link.host.now();
    Duration own_delay = link.own_delay();
    Instant heard;
    Instant delivered = Instant::max();
    Duration longest_silence{};
  };

  Instant carry() {
    link_free = std::max(link_free, host.now()) + segment_time;
    longest_queue = std::max(longest_queue, link_free - host.now());
    return link_free;
  }

  std::shared_ptr<Viewer> send(Duration head_start = 0s) {
    auto viewer = viewers.emplace_back(std::make_shared<Viewer>(*this));
    const http::Responder responder(viewer, 0);
    const std::size_t waiting = pacer.waiting();
    if (pacer.engaged()) pacer.sending({responder, segment}, head_start, host.now());
    Delivery::count(responder, segment);
    if (pacer.waiting() == waiting) viewer->delivered = carry() + viewer->own_delay;
    return viewer;
  }

  void run(Duration span, bool link_is_tight = true) {
    for (; span > 0s; span -= 50ms) {
      pacer.update({link_is_tight, {.slow = 50ms}, 200.0 * kSegment});
      world.run_for(50ms);
    }
  }

  // The longest that a segment is held back in 30 s of steady demand on a link that is not full at all.
  Duration harm_of_a_false_alarm(std::function<Duration()> delay) {
    segment_time = 1ms;
    own_delay = std::move(delay);
    for (int step = 0; step < 6000; ++step) {
      if (step % 10 == 0) pacer.update({true, {.slow = 50ms}, 200.0 * kSegment});
      send();
      world.run_for(5ms);
    }
    return longest_wait;
  }

  sim::World world;
  sim::Host& host = world.add_host("edge");
  Pacer pacer{host};
  const http::Response segment{.body = Bytes(std::string(kSegment, 'x'))};
  std::vector<std::shared_ptr<Viewer>> viewers;
  Duration segment_time = 10ms;
  std::function<Duration()> own_delay = [] { return 0s; };
  Instant link_free;
  Duration longest_wait{};
  Duration longest_queue{};
};

TEST_F(PacedLink, KeepsTheLinkBusyItsQueueShortAndEveryViewerInTouch) {
  run(50ms);
  for (int i = 0; i < 300; ++i) send();
  run(3200ms);
  EXPECT_LT(longest_queue, 150ms);
  for (const auto& viewer : viewers) {
    EXPECT_EQ(viewer->undelivered(), 0);
    EXPECT_LT(viewer->longest_silence, 1100ms);
  }
}

TEST_F(PacedLink, AHeadStartPassesThoseWhoHaveWaitedLess) {
  run(50ms);
  for (int i = 0; i < 100; ++i) send();
  const auto laggard = send(1s);
  run(2s);
  EXPECT_LT(laggard->delivered, viewers[20]->delivered);
}

TEST_F(PacedLink, AddsLittleToAQueueThatTheLinkAlreadyHas) {
  run(1500ms);
  link_free = host.now() + 1500ms;
  for (int i = 0; i < 100; ++i) send();
  run(1400ms);
  EXPECT_GE(pacer.waiting(), 70);
}

TEST_F(PacedLink, LetsEverythingGoWhenTheLinkIsNoLongerTight) {
  run(50ms);
  for (int i = 0; i < 100; ++i) send();
  run(50ms, false);
  EXPECT_EQ(pacer.waiting(), 0);
}

TEST_F(PacedLink, AFifthOfTheViewersOnACongestedPathHoldNobodyUp) {
  EXPECT_LT(harm_of_a_false_alarm([&] { return host.random() % 5 == 0 ? 1500ms : 0ms; }), 400ms);
}

TEST_F(PacedLink, NorDoMostOfThemWhileSomePassAtOnce) {
  EXPECT_LT(harm_of_a_false_alarm([&] {
              return std::array{0ms, 40ms, 400ms, 400ms, 400ms}[host.random() % 5];
            }),
            1500ms);
}

TEST_F(PacedLink, StandsDownWhenEverybodyIsLateHoweverLittleIsSent) {
  EXPECT_LT(harm_of_a_false_alarm([] { return 300ms; }), 1500ms);
}

TEST_F(PacedLink, StandsDownOnABusyMachineThatDelaysDeliveriesAtRandom) {
  EXPECT_LT(harm_of_a_false_alarm([&] { return 20ms + 1ms * (host.random() % 120); }), 2s);
}

TEST_F(PacedLink, ALaterReplyOnTheConnectionDoesNotCountAgainstAnEarlierOne) {
  const auto viewer = std::make_shared<Viewer>(*this);
  const http::Responder responder(viewer, 0);
  Delivery first(responder, segment);
  Delivery::count(responder, segment);
  EXPECT_EQ(first.advance(), 0);
  for (int later = 0; later < 2; ++later) Delivery::count(responder, segment);
  first.advance();
  EXPECT_EQ(first.left(), 0);
}

}  // namespace
}  // namespace tidewave::edge
