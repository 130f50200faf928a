// What a handler is told of replies that do not reach their client, on real sockets.
#include "net/http/server_fixture.h"

namespace tidewave::net {
namespace {

// The parameter is a body's size. The kernel takes all of the smaller one at once.
class CutReplies : public ServerFixture, public testing::WithParamInterface<std::size_t> {
 protected:
  CutReplies() {
    start();
    client_.emplace(loop, server->port());
    const int size = 32 << 10;
    setsockopt(client_->socket().descriptor(), SOL_SOCKET, SO_RCVBUF, &size, sizeof size);
  }

  void ask(std::uint64_t receipt, std::size_t size, std::string_view headers = {}) {
    handler.held.clear();
    client_->send(get("/hold", headers));
    ASSERT_TRUE(eventually([&] { return !handler.held.empty(); }));
    handler.held[0].send({.body = Bytes(std::string(size, 'a')), .receipt = receipt});
  }
  // Waits until the client's socket is full. Gives how much of the body it holds.
  std::size_t wait_until_stuck() {
    std::string input(1 << 20, '\0');
    std::size_t size = 0;
    EXPECT_TRUE(eventually([&] {
      const ssize_t held = recv(client_->socket().descriptor(), input.data(), input.size(), MSG_PEEK);
      size = std::max<ssize_t>(held, 0);
      return size > 0 && handler.held[0].socket_counters().held_by_receiver > 100ms;
    }));
    return size - input.find("\r\n\r\n") - 4;
  }

  std::optional<RawClient> client_;
};

TEST_P(CutReplies, CountAsFarAsTheClientAcknowledgedThemBeforeItsReset) {
  for (int earlier = 0; earlier < 20; ++earlier) {
    ask(1, 1000);
    ASSERT_EQ(client_->reply().body.size(), 1000);
  }
  ask(2, GetParam());
  const std::size_t arrived = wait_until_stuck();
  client_->close();
  ASSERT_TRUE(all_closed());
  EXPECT_THAT(handler.cut, testing::ElementsAre(testing::Pair(2, GetParam() - arrived)));
}

TEST_P(CutReplies, CountLikewiseIfTheResetComesAfterTheClientsEnd) {
  ask(1, GetParam());
  const std::size_t arrived = wait_until_stuck();
  client_->socket().close_output();
  idle_for(50ms);
  client_->close();
  ASSERT_TRUE(all_closed());
  EXPECT_EQ(handler.cut[1], GetParam() - arrived);
}

TEST_P(CutReplies, CountWholeIfTheClientReadsOnAfterItsEnd) {
  ask(1, GetParam(), "Connection: close\r\n");
  wait_until_stuck();
  client_->socket().close_output();
  idle_for(50ms);
  EXPECT_EQ(client_->reply().body.size(), GetParam());
  client_->close();
  ASSERT_TRUE(all_closed());
  EXPECT_THAT(handler.cut, testing::IsEmpty());
}

TEST_P(CutReplies, CountWholeIfAResetOvertakesTheLastAcknowledgement) {
  // After a few exchanges the client's kernel keeps its acknowledgement for the next request.
  for (int nth = 0; nth < 20; ++nth) {
    ask(1, 1000);
    ASSERT_EQ(client_->reply().body.size(), 1000);
  }
  client_->socket().discard_on_close();
  client_->close();
  ASSERT_TRUE(all_closed());
  EXPECT_THAT(handler.cut, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Bytes, CutReplies, testing::Values(400'000, 12'000'000));

}  // namespace
}  // namespace tidewave::net
