#include "overload/admission/delivery_sampler.h"

#include <gtest/gtest.h>

namespace tidewave::overload {
namespace {

struct Socket final : http::ReplySink {
  void reply(std::uint64_t, http::Response) override {}
  bool wants(std::uint64_t) const override { return true; }
  http::SocketCounters socket_counters() const override { return counters; }
  void retry_output() override { ++retries; }

  http::SocketCounters counters;
  int retries = 0;
};

class Sampler : public testing::Test {
 protected:
  std::shared_ptr<Socket> send(double bytes, bool advances) {
    auto socket = std::make_shared<Socket>();
    sampler.sending(http::Responder(socket, 0), bytes, {.advances = advances}, false, {}, now);
    return socket;
  }

  Usage tick() {
    Usage usage;
    sampler.tick(usage, now += kTick);
    return usage;
  }

  DeliverySampler sampler;
  Instant now{1h};
};

TEST_F(Sampler, TakesNoAudioForTheVideoBesideIt) {
  double released = 0;
  for (int round = 0; round < 40; ++round) {
    for (int viewer = 0; viewer < 20; ++viewer) {
      send(1e6, true);
      send(1e4, false);
    }
    released = tick().released_bytes;
  }
  EXPECT_NEAR(released, 20 * 1.01e6, 1e6);
}

TEST_F(Sampler, RetriesASegmentThatTheLinkHoldsUp) {
  const auto stuck = send(1e6, true);
  const auto moving = send(1e6, true);
  const auto unread = send(1e6, true);
  for (int round = 0; round < 4; ++round) {
    for (const auto& socket : {stuck, moving, unread}) socket->counters.sending += kTick;
    moving->counters.acknowledged += 1000;
    unread->counters.held_by_receiver += kTick;
    tick();
  }
  EXPECT_EQ(stuck->retries, 4);
  EXPECT_EQ(moving->retries, 0);
  EXPECT_EQ(unread->retries, 0);
}

class SamplerOfLoss : public Sampler {
 protected:
  // Delivers a segment, of which a share is sent again. Gives the share that is laid to the edge's link.
  double deliver(double loss, bool keeps_up) {
    sampler.sending(responder, 1e6, {.advances = true, .votes = true, .keeps_up = keeps_up}, false, {}, now);
    socket->counters.acknowledged += 1'000'000;
    socket->counters.retransmitted += static_cast<std::uint32_t>(loss * 1e6);
    socket->counters.sending += kTick;
    return tick().lossy.queued;
  }

  void reconnect() {
    socket = std::make_shared<Socket>();
    responder = {socket, 0};
  }

  std::shared_ptr<Socket> socket = std::make_shared<Socket>();
  http::Responder responder{socket, 0};
};

TEST_F(SamplerOfLoss, IgnoresAPathThatHasNeverKeptUp) {
  for (const double loss : {0.1, 0.2, 0.2, 0.4}) EXPECT_EQ(deliver(loss, false), 0) << loss;
}

TEST_F(SamplerOfLoss, CountsAllLossOfAPathThatHadNone) {
  deliver(0, false);
  EXPECT_NEAR(deliver(0.08, true), 0.08, 0.001);
}

TEST_F(SamplerOfLoss, IgnoresAPathThatKeepsUpAndHasAlwaysLostAsMuch) {
  deliver(0.08, false);
  EXPECT_EQ(deliver(0.08, true), 0);
}

TEST_F(SamplerOfLoss, JudgesANewConnectionByTheOthers) {
  for (int viewer = 0; viewer < 10; ++viewer) {
    reconnect();
    deliver(0.07, false);
    deliver(0.07, true);
  }
  reconnect();
  deliver(0, false);
  for (const double loss : {0.11, 0.1, 0.01, 0.1}) EXPECT_EQ(deliver(loss, true), 0) << loss;
  EXPECT_GT(deliver(0.3, true), 0.1);
}

TEST_F(SamplerOfLoss, CountsTheLossOfANewConnectionWhereOthersHadNone) {
  for (int segment = 0; segment < 100; ++segment) deliver(0, segment > 0);
  reconnect();
  deliver(0.08, false);
  EXPECT_NEAR(deliver(0.08, true), 0.08, 0.005);
}

}  // namespace
}  // namespace tidewave::overload
