#include "net/io/listen_queue.h"

#include "net/http/server_fixture.h"

namespace tidewave::net {
namespace {

class ListenQueues : public testing::Test {
 protected:
  std::optional<std::size_t> length_after(Duration span, std::size_t accepts_per_second, std::size_t left) {
    for (const Instant end = now_ + span; now_ < end; now_ += 10ms)
      queue_.note(accepts_per_second / 100, left, now_);
    return queue_.short_length(now_);
  }

  void pause(Duration span) { now_ += span; }

 private:
  ListenQueue queue_;
  Instant now_{1h};
};

TEST_F(ListenQueues, StayLongWhileTheyPassWithinASecond) {
  EXPECT_EQ(length_after(10s, 5000, 4096), std::nullopt);
}

TEST_F(ListenQueues, StayLongForABurstAfterAPause) {
  length_after(1s, 100, 0);
  pause(15s);
  EXPECT_EQ(length_after(200ms, 2000, 4096), std::nullopt);
}

TEST_F(ListenQueues, FollowThePaceOfAcceptingUntilTheCrowdHasGone) {
  EXPECT_NEAR(length_after(600ms, 2000, 4096).value(), 600, 1);
  EXPECT_NEAR(length_after(10s, 3000, 500).value(), 900, 1);
  EXPECT_EQ(length_after(10s, 100, 200), 256);
  EXPECT_EQ(length_after(2s, 100, 0), std::nullopt);
}

TEST(Listener, KeepsNoMoreConnectionsThanItsQueueMayHold) {
  const Socket listener = Socket::listen({"127.0.0.1", 0}, false).value();
  const sockaddr_in address{AF_INET, htons(listener.local_port()), {htonl(INADDR_LOOPBACK)}};
  std::vector<Socket> clients;
  const auto queued_after_connecting = [&](std::size_t expected) {
    for (int i = 0; i < 10; ++i) {
      const Socket& client = clients.emplace_back(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
      std::ignore = connect(client.descriptor(), reinterpret_cast<const sockaddr*>(&address), sizeof address);
    }
    return Loop().run_until([&] { return listener.queued() >= expected; }, RawClient::kTimeout);
  };
  ASSERT_TRUE(listener.limit_queue(2));
  EXPECT_TRUE(queued_after_connecting(2));
  EXPECT_LT(listener.queued(), 10);
  ASSERT_TRUE(listener.limit_queue(std::nullopt));
  EXPECT_TRUE(queued_after_connecting(12));
}

}  // namespace
}  // namespace tidewave::net
