// The HTTP server on the direct transport, over a path that loses packets, to the kernel's TCP and OpenSSL.
#include "net/direct/transport.h"
#include "net/tls/tls_fixture.h"
#include "path/path.h"

namespace tidewave::path {
namespace {

class DirectTransport : public net::TlsFixture {
 protected:
  static constexpr std::size_t kSize = 300'000;

  void SetUp() override {
    const LinkMix lossy{.mbit = {200}, .round_trip_ms = {10}, .loss = 0.02};
    auto made = Path::make({.mix = lossy, .interrupt_cores = {sched_getcpu()}});
    if (!made) GTEST_SKIP() << made.error().message;
    path = *std::move(made);
    among_servers.emplace(path->servers());
    xdp = net::Xdp::attach(net::find_cards(Path::cards(1)).value(), {});
    ASSERT_TRUE(xdp) << xdp.error().message;
    options.direct =
        net::direct::Transport::open(loop, 0, *xdp, net::direct::ResetGuard::start().value()).value();
  }

  void TearDown() override {
    server.reset();
    options.direct.reset();
  }

  net::SecureClient viewer() {
    if (!server) start_tls();
    const Namespace::Entered entered(path->viewers());
    return connect();
  }

  static std::string request(std::size_t size = kSize, std::string_view headers = {}) {
    return net::get(fmt::format("/bytes/{}", size), headers);
  }
  static bool is_whole(const http::Response& reply, std::size_t size = kSize) {
    return reply.body.view() == net::random_bytes(size);
  }
  std::uint64_t direct() const { return server->stats().direct_connections; }

  // The small reply leaves nothing of the handshake unacknowledged.
  bool goes_direct(net::RawClient& client) const {
    const std::uint64_t before = direct();
    EXPECT_TRUE(is_whole(client.ask(request(10)), 10));
    EXPECT_TRUE(is_whole(client.ask(request())));
    return direct() == before + 1;
  }

  http::Responder hold(net::RawClient& client) {
    client.send(net::get("/hold"));
    EXPECT_TRUE(eventually([&] { return !handler.held.empty(); }));
    return handler.held.at(0);
  }

  std::unique_ptr<Path> path;
  std::optional<Namespace::Entered> among_servers;
  Result<net::Xdp> xdp;
};

TEST_F(DirectTransport, ServesPipelinedPlainRequestsToAClientThatHasStoppedSending) {
  start();
  const Namespace::Entered entered(path->viewers());
  net::RawClient client(loop, server->port());
  ASSERT_TRUE(goes_direct(client));
  client.send(request(3'000'000) + request(1) + request());
  client.socket().close_output();
  for (const std::size_t size : {3'000'000UL, 1UL, kSize}) EXPECT_TRUE(is_whole(client.reply(), size));
  EXPECT_TRUE(client.is_closed());
  EXPECT_TRUE(all_closed());
  EXPECT_EQ(direct(), 0);
}

TEST_F(DirectTransport, ChangesKeysAndEndsWithCloseNotify) {
  tls_options.records_per_key = 5;
  net::SecureClient client = viewer();
  ASSERT_TRUE(goes_direct(client));
  SSL_key_update(client.ssl(), SSL_KEY_UPDATE_REQUESTED);
  EXPECT_TRUE(is_whole(client.ask(request(kSize, "Connection: close\r\n"))));
  EXPECT_TRUE(client.is_closed());
  EXPECT_EQ(client.last_error, SSL_ERROR_ZERO_RETURN);
}

TEST_F(DirectTransport, SpeaksTls12) {
  for (const char* ciphers : {"AESGCM", "CHACHA20"}) {
    net::SecureClient client = viewer();
    SSL_set_max_proto_version(client.ssl(), TLS1_2_VERSION);
    SSL_set_cipher_list(client.ssl(), ciphers);
    EXPECT_TRUE(goes_direct(client)) << ciphers;
    client.close();
    EXPECT_TRUE(all_closed());
  }
}

TEST_F(DirectTransport, LeavesUnusualConnectionsWithTheKernel) {
  start_tls();
  net::SecureClient local = connect();
  EXPECT_FALSE(goes_direct(local));
  net::SecureClient small_records = viewer();
  SSL_set_tlsext_max_fragment_length(small_records.ssl(), TLSEXT_max_fragment_length_4096);
  EXPECT_FALSE(goes_direct(small_records));
  ASSERT_TRUE(path->viewers().set_sysctl("net.ipv4.tcp_ecn", "1"));
  net::SecureClient with_ecn = viewer();
  EXPECT_FALSE(goes_direct(with_ecn));
  ASSERT_TRUE(path->set_sysctls("net.ipv4.tcp_ecn = 0"));
  net::SecureClient refused_ecn = viewer();
  EXPECT_TRUE(goes_direct(refused_ecn));
  ASSERT_TRUE(path->viewers().set_sysctl("net.ipv4.tcp_sack", "0"));
  net::SecureClient without_sack = viewer();
  EXPECT_FALSE(goes_direct(without_sack));
}

TEST_F(DirectTransport, LeavesUnauthenticatedClientsWithTheKernel) {
  options.is_public = true;
  net::SecureClient client = viewer();
  EXPECT_FALSE(goes_direct(client));
}

TEST_F(DirectTransport, KeepsToALimitOnOutputAndCountsWhatIsDelivered) {
  net::SecureClient client = viewer();
  ASSERT_TRUE(goes_direct(client));
  const http::Responder responder = hold(client);
  const http::SocketCounters before = responder.socket_counters();
  EXPECT_NEAR(before.acknowledged, kSize, 10'000);
  EXPECT_GT(before.sending, before.round_trip);
  EXPECT_GT(before.round_trip, 9ms);

  responder.limit_output(20'000);
  responder.send({.body = Bytes(net::random_bytes(3 * kSize))});
  ASSERT_TRUE(
      eventually([&] { return responder.socket_counters().acknowledged >= before.acknowledged + 20'000; }));
  idle_for(100ms);
  EXPECT_NEAR(responder.socket_counters().backlog, 3 * kSize - 20'000, 2000);
  responder.limit_output(3 * kSize);
  EXPECT_TRUE(is_whole(client.reply(), 3 * kSize));
  EXPECT_TRUE(eventually([&] { return responder.socket_counters().backlog == 0; }));
  EXPECT_GT(responder.socket_counters().retransmitted, 0);
}

TEST_F(DirectTransport, CountsWhatItsOwnQueueDropsAsLost) {
  net::SecureClient client = viewer();
  ASSERT_TRUE(goes_direct(client));
  const http::Responder responder = hold(client);
  const std::uint32_t before = responder.socket_counters().retransmitted;
  ASSERT_TRUE(run_iproute("tc", "qdisc replace dev card root bfifo limit 200\n"));
  responder.send({.body = Bytes(net::random_bytes(kSize))});
  EXPECT_TRUE(eventually([&] { return responder.socket_counters().retransmitted > before; }));
  ASSERT_TRUE(run_iproute("tc", "qdisc change dev card root bfifo limit 1000000\n"));
  EXPECT_TRUE(is_whole(client.reply()));
}

TEST_F(DirectTransport, FinishesAReplyWhenThePortCloses) {
  net::SecureClient client = viewer();
  ASSERT_TRUE(goes_direct(client));
  hold(client).send({.body = Bytes(net::random_bytes(kSize))});
  server->close_port(net::Unanswered::kDrop);
  EXPECT_TRUE(is_whole(client.reply()));
  EXPECT_TRUE(client.is_closed());
  EXPECT_EQ(client.last_error, SSL_ERROR_ZERO_RETURN);
}

// The kernel's socket knows nothing of that reply. Unread input would turn the close into a reset.
TEST_F(DirectTransport, ReadsOnWhenThePortClosesOverAnUndeliveredReply) {
  net::SecureClient client = viewer();
  ASSERT_TRUE(goes_direct(client));
  hold(client).send({.body = Bytes(net::random_bytes(kSize))});
  ASSERT_TRUE(eventually([&] { return server->stats().bytes_sent >= 2 * kSize; }));
  server->close_port(net::Unanswered::kDrop);
  client.send(request(10));
  EXPECT_TRUE(is_whole(client.reply()));
  EXPECT_TRUE(client.is_closed());
  EXPECT_EQ(client.last_error, SSL_ERROR_ZERO_RETURN);
  idle_for(100ms);
  int error = 0;
  socklen_t size = sizeof error;
  getsockopt(client.socket().descriptor(), SOL_SOCKET, SO_ERROR, &error, &size);
  EXPECT_EQ(error, 0);
}

TEST_F(DirectTransport, ChargesAndThenDropsAClientThatDoesNotRead) {
  options.limits.send_silence = 1s;
  net::SecureClient client = viewer();
  ASSERT_TRUE(goes_direct(client));
  const auto body = std::make_shared<std::string>(40'000'000, 'a');
  hold(client).send({.body = Bytes(body, *body)});
  EXPECT_TRUE(eventually([&] { return net::connection_memory().held > body->size() / 2; }));
  EXPECT_TRUE(all_closed());
  EXPECT_EQ(server->stats().timeouts, 1);
  EXPECT_EQ(body.use_count(), 1);
}

TEST_F(DirectTransport, NoticesAResetWhileARequestWaits) {
  net::SecureClient client = viewer();
  ASSERT_TRUE(goes_direct(client));
  const http::Responder responder = hold(client);
  client.socket().discard_on_close();
  client.close();
  EXPECT_TRUE(eventually([&] { return responder.client_gone(); }));
}

TEST_F(DirectTransport, ResetsRatherThanSealOtherBytesUnderOneNonce) {
  net::SecureClient client = viewer();
  ASSERT_TRUE(goes_direct(client));
  std::string body(1'000'000, '\0');
  hold(client).send({.body = Bytes(nullptr, body)});
  Handle timer;
  std::function<void()> change = [&] {
    std::ranges::fill(body, static_cast<char>(body[0] + 1));
    timer = loop.after(3ms, change);
  };
  change();
  EXPECT_LT(client.reply().body.size(), body.size());
  // A record that was mixed from two sealings would be SSL_ERROR_SSL.
  EXPECT_EQ(client.last_error, SSL_ERROR_SYSCALL) << client.last_reason;
  EXPECT_TRUE(all_closed());
}

}  // namespace
}  // namespace tidewave::path
