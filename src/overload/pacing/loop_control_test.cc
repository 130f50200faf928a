#include "overload/pacing/loop_control.h"

#include <gtest/gtest.h>

#include "overload/tuning.h"
#include "sim/world/world.h"

namespace tidewave::overload {
namespace {

// At 100 segments a second.
class Pacing : public testing::Test {
 protected:
  struct Viewer : http::ReplySink {
    explicit Viewer(const Scheduler& clock) : clock(clock) {}
    void reply(std::uint64_t /*ticket*/, http::Response /*response*/) override {}
    bool wants(std::uint64_t /*ticket*/) const override { return true; }
    void limit_output(std::uint64_t /*ticket*/, std::optional<std::size_t> bytes) override {
      const Instant now = clock.now();
      if (bytes != 0) longest_silence = std::max(longest_silence, now - heard_at);
      heard_at = now;
      released_at = bytes ? Instant::max() : now;
    }
    http::SocketCounters socket_counters() const override { return counters; }

    const Scheduler& clock;
    http::SocketCounters counters;
    Instant heard_at = clock.now();
    Instant released_at = clock.now();
    Duration longest_silence{};
  };

  Pacing() { control_.apply({.segments = 100.0 * kSize}); }

  void send(int count, Duration buffer = 4s) {
    for (; count > 0; --count) {
      const http::Responder responder(viewers_.emplace_back(std::make_shared<Viewer>(host_)), 0);
      const Grant grant{.is_needed = true, .needed_by = host_.now() + buffer};
      control_.sending(responder, segment_, grant, host_.now(), host_.now());
    }
  }

  // To a viewer whose last segment took `transfer`.
  const Viewer& send_next(Duration transfer, Duration start_delay = {}) {
    const http::Responder responder(viewers_.emplace_back(std::make_shared<Viewer>(host_)), 0);
    Connection::of(responder).segments = 1;
    viewers_.back()->counters = {.acknowledged = kSize, .sending = transfer};
    const Grant grant{.needed_by = host_.now() + 3s, .start_delay = start_delay, .duration = 2s};
    control_.sending(responder, segment_, grant, host_.now(), host_.now());
    return *viewers_.back();
  }

  void run(Duration span) {
    for (; span > 0s; span -= kTick) {
      world_.run_for(kTick);
      control_.tick({}, host_.now());
    }
  }

  static constexpr std::size_t kSize = 10'000;

  sim::World world_;
  sim::Host& host_ = world_.add_host("edge");
  SessionTable sessions_;
  std::size_t ready_ = 0;
  FairShare shares_;
  LoopControl control_{host_, sessions_, shares_, [this] { return ready_; }};
  const http::Response segment_{.body = Bytes(std::string(kSize, 'x'))};
  std::vector<std::shared_ptr<Viewer>> viewers_;
};

TEST_F(Pacing, KeepsTheLinkBusyItsQueueShortAndEveryViewerInTouch) {
  Instant link_free_at = host_.now();
  send(300);
  run(3200ms);
  for (const auto& viewer : viewers_) {
    ASSERT_LE(viewer->released_at, host_.now());
    link_free_at = std::max(link_free_at, viewer->released_at) + 10ms;
    EXPECT_LT(link_free_at - viewer->released_at, 150ms);
    EXPECT_LT(viewer->longest_silence, 1100ms);
  }
  EXPECT_LE(link_free_at, host_.now());
}

TEST_F(Pacing, AViewerWithLessBufferPassesThoseWhoHaveWaited) {
  send(100);
  send(1, 3s);
  run(2s);
  EXPECT_LT(viewers_.back()->released_at, viewers_[20]->released_at);
}

TEST_F(Pacing, OnAFullProcessorIsByDeadlineAndNeverLeavesTheLoopIdle) {
  control_.apply({.work = 1, .least_ready = 2});
  ready_ = 2;
  send(100);
  send(1, 3s);
  run(1s + kTick);
  ASSERT_GE(control_.waiting(), 100);
  ready_ = 1;
  run(300ms);
  EXPECT_EQ(control_.waiting(), 0);
  EXPECT_LT(viewers_.back()->released_at, viewers_[2]->released_at);
  for (const auto& viewer : viewers_) EXPECT_LT(viewer->longest_silence, 1100ms);
}

TEST_F(Pacing, OnAFullProcessorAllowsForSlowLinksAndLateStarts) {
  control_.apply({.work = 100 * (kSize + kRequestBytes)});
  send(10, 0s);
  const Viewer& started_late = send_next(100ms, 500ms);
  const Viewer& quick = send_next(100ms);
  const Viewer& slow = send_next(1s, 500ms);
  run(1s);
  EXPECT_LT(slow.released_at, quick.released_at);
  EXPECT_LT(quick.released_at, started_late.released_at);
}

TEST_F(Pacing, DoesNotFloodTheLoopOnceItsRequestsNoLongerWait) {
  control_.apply({.work = 1, .least_ready = 2});
  ready_ = 2;
  send(100);
  control_.apply({});
  run(kTick);
  EXPECT_GE(control_.waiting(), 99);
  ready_ = 0;
  run(200ms);
  control_.apply({});
  ready_ = 2;
  send(100);
  EXPECT_EQ(control_.waiting(), 0);
}

TEST_F(Pacing, OnAProcessorThatOthersKeepBusyGoesOnAtItsRate) {
  control_.apply({.work = 100 * (kSize + kRequestBytes), .least_ready = 2});
  ready_ = 1000;
  send(200);
  run(1s);
  EXPECT_NEAR(control_.waiting(), 100, 3);
}

TEST_F(Pacing, LetsEverythingGoWhenTheLinkIsNoLongerTight) {
  send(100);
  ASSERT_GT(control_.waiting(), 90);
  control_.apply({});
  run(kTick);
  EXPECT_EQ(control_.waiting(), 0);
}

TEST_F(Pacing, ASessionsExcessDoesNotWaitForTheWholeOfAnothersDownload) {
  control_.apply({.excess = 100.0 * (kSize + kRequestBytes)});
  std::map<SessionId, int> answered;
  const auto ask = [&](SessionId session) {
    const http::Responder responder(viewers_.emplace_back(std::make_shared<Viewer>(host_)), 0);
    if (session != 0) control_.charge_request(responder, session, host_.now());
    control_.await_spare(
        responder, kSize, [&answered, session] { ++answered[session]; }, host_.now());
  };
  for (int count = 0; count < 2000; ++count) ask(1);
  run(1s);
  ask(2);
  ask(0);
  run(200ms);
  EXPECT_EQ(answered[2], 1);
  EXPECT_EQ(answered[0], 1);
  EXPECT_GT(answered[1], 100);
}

TEST_F(Pacing, ASessionsConnectionsBeyondEightAreSurplus) {
  const auto connect = [&](SessionId session) {
    control_.charge_request({viewers_.emplace_back(std::make_shared<Viewer>(host_)), 0}, session,
                            host_.now());
    return viewers_.back();
  };
  for (int count = 0; count < 20; ++count) control_.on_closed(*connect(1)->state, host_.now());
  for (int count = 0; count < 8; ++count) EXPECT_FALSE(connect(1)->surplus);
  EXPECT_TRUE(connect(1)->surplus);
  EXPECT_FALSE(connect(2)->surplus);
}

}  // namespace
}  // namespace tidewave::overload
