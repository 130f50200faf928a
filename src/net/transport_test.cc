#include "net/transport.h"

#include <gmock/gmock.h>

#include "net/server.h"

namespace tidewave::net {
namespace {

// Answers with the caller's credentials and how many requests its connection has carried. Holds "/never".
class Counting : public http::Handler {
 public:
  void handle(const http::Request& request, http::Responder responder) override {
    if (request.path() == "/never") return held.push_back(responder);
    responder.send({.body = Bytes(fmt::format("{} #{}", request.header("Authorization"),
                                              ++responder.connection_note()))});
  }

  std::vector<http::Responder> held;
};

class TransportTest : public testing::Test {
 protected:
  void listen() {
    server = Server::listen(loop, handler, {.address = address}).value();
    address.port = server->port();
  }
  void SetUp() override { listen(); }

  // The body, or the error.
  std::string call(Call call) {
    std::optional<std::string> got;
    Handle pending;
    pending = transport.send(address, std::move(call), [&](const Result<http::Response>& response) {
      pending.reset();
      got = response ? response->body.view() : response.error().message;
    });
    EXPECT_TRUE(loop.run_until([&] { return got.has_value(); }, 60s));
    return got.value_or("");
  }
  std::string get() { return call({.target = "/", .timeout = 30s}); }

  Loop loop;
  Counting handler;
  Address address{"127.0.0.1", 0};
  std::unique_ptr<Server> server;
  PooledTransport transport{loop, "secret"};
};

TEST_F(TransportTest, PresentsItsTokenAndReusesTheConnection) {
  EXPECT_EQ(get(), "Bearer secret #1");
  EXPECT_EQ(get(), "Bearer secret #2");
}

TEST_F(TransportTest, AHeldCallDelaysNoOtherAndCanBeCancelled) {
  Handle held =
      transport.send(address, {.target = "/never", .timeout = 60s}, [](const auto&) { ADD_FAILURE(); });
  ASSERT_TRUE(loop.run_until([&] { return !handler.held.empty(); }, 60s));
  EXPECT_EQ(get(), "Bearer secret #1");
  held.reset();
  handler.held[0].send({});
  EXPECT_TRUE(loop.run_until([&] { return transport.idle_connections() == 2; }, 60s));
}

TEST_F(TransportTest, ALateReplyGoesToNobody) {
  EXPECT_THAT(call({.target = "/never", .timeout = 20ms}), testing::StartsWith("no reply"));
  ASSERT_TRUE(loop.run_until([&] { return !handler.held.empty(); }, 60s));
  handler.held[0].send({.body = Bytes(std::string(1 << 20, 'x'))});
  EXPECT_EQ(get(), "Bearer secret #1");
  EXPECT_EQ(get(), "Bearer secret #2");
}

TEST_F(TransportTest, APeersRestartGoesUnnoticed) {
  get();
  server.reset();
  listen();
  EXPECT_EQ(get(), "Bearer secret #1");
}

TEST_F(TransportTest, KeepsALimitedNumberOfIdleConnections) {
  std::vector<Handle> calls(3 * PooledTransport::kMaxIdlePerPeer);
  std::size_t done = 0;
  for (Handle& one : calls) {
    one = transport.send(address, {.target = "/", .timeout = 30s}, [&](const auto&) { ++done; });
  }
  ASSERT_TRUE(loop.run_until([&] { return done == calls.size(); }, 60s));
  EXPECT_EQ(transport.idle_connections(), PooledTransport::kMaxIdlePerPeer);
}

}  // namespace
}  // namespace tidewave::net
