#include "net/client/transport.h"

#include <gmock/gmock.h>
#include <linux/filter.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <filesystem>
#include <fstream>

#include "base/growing_body.h"
#include "net/http/server.h"
#include "net/io/socket.h"
#include "net/tls/certificates.h"
#include "net/tls/tls.h"

namespace tidewave::net {
namespace {

int& requests_on(const http::Responder& responder) {
  struct Count : http::ConnectionState {
    int requests = 0;
  };
  if (!responder.connection_state()) responder.connection_state() = std::make_unique<Count>();
  return static_cast<Count&>(*responder.connection_state()).requests;
}

// Answers with the caller's credentials and how many requests its connection has carried. Holds "/never".
class Counting : public http::Handler {
 public:
  void handle(const http::Request& request, http::Responder responder) override {
    if (request.path() == "/never") return held.push_back(responder);
    responder.send(
        {.body = Bytes(fmt::format("{} #{}", request.header("Authorization"), ++requests_on(responder)))});
  }

  std::vector<http::Responder> held;
};

class TransportTest : public testing::Test {
 protected:
  void listen() {
    server = Server::listen(loop, handler, {.address = address, .tls = tls_server}).value();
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

  // How many of `count` simultaneous calls succeed.
  int burst(Transport& via, int count) {
    std::vector<Handle> calls(count);
    int succeeded = 0;
    for (Handle& one : calls) {
      one = via.send(address, {.target = "/", .timeout = 100s}, [&](const Result<http::Response>& response) {
        succeeded += response ? 1 : 0;
        --count;
      });
    }
    EXPECT_TRUE(loop.run_until([&] { return count == 0; }, 60s));
    return succeeded;
  }

  Loop loop;
  std::shared_ptr<TlsServer> tls_server;
  Counting handler;
  Address address{"127.0.0.1", 0};
  std::unique_ptr<Server> server;
  PooledTransport transport{loop, "secret"};
};

TEST(GrowingBody, IsSeenByTheServerBeforeItEnds) {
  struct Echo : http::Handler {
    struct Watcher : http::BodyWatcher {
      explicit Watcher(std::string& into) : seen(into) {}
      void on_body(std::string_view so_far) override { seen = so_far; }
      std::string& seen;
    };
    std::unique_ptr<http::BodyWatcher> watch_body(const http::Request& /*head*/) override {
      return std::make_unique<Watcher>(seen);
    }
    void handle(const http::Request& request, http::Responder responder) override {
      responder.send({.body = Bytes(fmt::format("{} #{}", request.body.view(), ++requests_on(responder)))});
    }
    std::string seen;
  } handler;
  Loop loop;
  const auto server =
      Server::listen(loop, handler, {.address = {"127.0.0.1", 0}, .limits = {.body_size = 16 << 20}}).value();
  PooledTransport transport(loop, "");
  for (int request = 1; request <= 2; ++request) {
    const auto body = std::make_shared<GrowingBody>();
    std::optional<Result<Bytes>> reply;
    const Handle call =
        transport.send({"127.0.0.1", server->port()},
                       {.method = http::Method::kPut, .target = "/", .timeout = 60s, .growing_body = body},
                       [&](const Result<http::Response>& response) { reply = http::body_of(response); });
    std::string sent;
    for (const std::string& piece : {std::string("first"), std::string(), std::string(8 << 20, 'x')}) {
      body->add(Bytes(piece));
      sent += piece;
      ASSERT_TRUE(loop.run_until([&] { return handler.seen == sent; }, 60s));
    }
    EXPECT_FALSE(reply);
    body->finish();
    ASSERT_TRUE(loop.run_until([&] { return reply.has_value(); }, 60s));
    EXPECT_TRUE(reply.value_or(Bytes()).value().view() == fmt::format("{} #{}", sent, request));
  }
}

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
  EXPECT_EQ(server->stats().connections, 2);
}

TEST_F(TransportTest, OneThatDropsWhatIsUnsentFinishesNoCancelledCall) {
  PooledTransport resetting(loop, "", {.reset_on_close = true});
  Handle held =
      resetting.send(address, {.target = "/never", .timeout = 60s}, [](const auto&) { ADD_FAILURE(); });
  ASSERT_TRUE(loop.run_until([&] { return !handler.held.empty(); }, 60s));
  held.reset();
  EXPECT_TRUE(loop.run_until([&] { return handler.held[0].client_gone(); }, 10s));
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

// As a firewall that has forgotten them: this process's open connections on `port` drop every packet.
void forget_connections(std::uint16_t port) {
  sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog program{1, &drop};
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int socket = std::stoi(entry.path().filename());
    sockaddr_in end{};
    socklen_t size = sizeof end;
    auto* address = reinterpret_cast<sockaddr*>(&end);
    if (getpeername(socket, address, &size) != 0 || getsockname(socket, address, &size) != 0) continue;
    if (end.sin_family != AF_INET || ntohs(end.sin_port) != port) continue;
    ASSERT_EQ(setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
  }
}

TEST_F(TransportTest, ConnectionsThatAFirewallHasForgottenAreNotTriedOneByOne) {
  ASSERT_EQ(burst(transport, 30), 30);
  ASSERT_TRUE(loop.run_until([&] { return server->stats().connections == 30; }, 60s));
  forget_connections(address.port);
  int lost = 0;
  while (call({.target = "/", .timeout = 500ms}).starts_with("no reply")) ASSERT_LT(++lost, 10);
  EXPECT_EQ(burst(transport, 30), 30);
}

TEST_F(TransportTest, APeerThatOnlyHoldsItsCallsKeepsItsConnections) {
  ASSERT_EQ(burst(transport, 5), 5);
  for (int held = 0; held < 4; ++held) call({.target = "/never", .timeout = 400ms});
  EXPECT_THAT(get(), testing::StartsWith("Bearer"));
  EXPECT_EQ(server->stats().accepted, 5);
}

TEST_F(TransportTest, EveryWaitingCallHearsThatThePeerIsGone) {
  server.reset();
  EXPECT_EQ(burst(transport, 100), 0);
}

TEST_F(TransportTest, CallsShareTheOpenConnectionWhenThisNodeCanOpenNoMore) {
  ClientOptions options;
  PeerPool pool(loop, address, options);
  std::vector<bool> succeeded;
  const auto note = [&](const Result<http::Response>& response) {
    succeeded.push_back(response.has_value());
  };
  const Handle first = pool.send({.target = "/never", .timeout = 60s}, note);
  ASSERT_TRUE(loop.run_until([&] { return !handler.held.empty(); }, 60s));

  options.source_ip = "192.0.2.1";  // Cannot be bound, which is a local shortage like any other.
  const Handle second = pool.send({.target = "/", .timeout = 60s}, note);
  EXPECT_FALSE(loop.run_until([&] { return !succeeded.empty(); }, 50ms));
  handler.held[0].send({});
  ASSERT_TRUE(loop.run_until([&] { return succeeded.size() == 2; }, 60s));
  EXPECT_THAT(succeeded, testing::Each(true));
}

class TlsTransportTest : public TransportTest {
 protected:
  void SetUp() override {
    const Credential authority = make_authority("test").value();
    const Credential member = make_certificate(authority, "member", {address.host}).value();
    std::ofstream(files.certificate) << member.certificate << member.key;
    std::ofstream(files.authority) << authority.certificate;
    tls_server = TlsServer::load({.files = files, .http2 = false}).value();
    tls_client = TlsClient::load(files).value();
    secure.emplace(loop, "secret", ClientOptions{.tls = tls_client.get()});
    std::filesystem::remove(files.certificate);
    std::filesystem::remove(files.authority);
    listen();
  }

  std::string prefix = fmt::format("{}transport-{}-", testing::TempDir(), getpid());
  TlsFiles files{prefix + "member", prefix + "member", prefix + "authority"};
  std::shared_ptr<TlsClient> tls_client;
  std::optional<PooledTransport> secure;
};

TEST_F(TlsTransportTest, ABurstSharesAFewConnections) {
  EXPECT_EQ(burst(*secure, 200), 200);
  EXPECT_LT(server->stats().accepted, 100);
}

TEST_F(TlsTransportTest, AnUrgentCallWaitsForNoConnectionBehindOthers) {
  std::vector<Handle> others(100);
  for (Handle& other : others) other = secure->send(address, {.target = "/never"}, [](const auto&) {});
  bool is_answered = false;
  const Handle urgent = secure->send(address, {.target = "/", .timeout = 30s, .is_urgent = true},
                                     [&](const auto& reply) { is_answered = reply.has_value(); });
  ASSERT_TRUE(loop.run_until([&] { return is_answered; }, 30s));
  EXPECT_LT(handler.held.size(), 10);
}

TEST_F(TlsTransportTest, GivingUpCallsStartsNoFurtherHandshakes) {
  for (int i = 0; i < 200; ++i) {
    const Handle cancelled = secure->send(address, {.target = "/"}, [](const auto&) { ADD_FAILURE(); });
  }
  EXPECT_EQ(burst(*secure, 1), 1);
  EXPECT_LE(server->stats().accepted, 2);
}

TEST_F(TlsTransportTest, ReachesAPeerThatHungInBothHandshakesAndWasReset) {
  Socket listener = Socket::listen({address.host, 0}, false).value();
  address.port = listener.local_port();
  std::vector<Handle> calls(2);
  for (Handle& one : calls) one = secure->send(address, {.target = "/", .timeout = 60s}, [](const auto&) {});
  ASSERT_TRUE(loop.run_until([&] { return listener.queued() == 2; }, 60s));
  loop.run_until([] { return false; }, 300ms);  // For the second greeting to be sent and acknowledged.

  for (std::size_t each = 0; each < calls.size(); ++each) {
    IpAddress peer;
    const Socket hung = listener.accept(peer);
    // In this mode a socket closes without a packet.
    const int on = 1;
    if (setsockopt(hung.descriptor(), IPPROTO_TCP, TCP_REPAIR, &on, sizeof on) != 0)
      GTEST_SKIP() << "needs CAP_NET_ADMIN";
  }
  listener = Socket();
  listen();
  const Instant reset_at = loop.now();
  // Each connection that is found broken fails the calls that wait.
  EXPECT_TRUE(burst(*secure, 1) == 1 || burst(*secure, 1) == 1 || burst(*secure, 1) == 1);
  EXPECT_LT((loop.now() - reset_at) / 1s, 10);
}

}  // namespace
}  // namespace tidewave::net
