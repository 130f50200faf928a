// The HTTP server on the direct transport, over a path that loses packets, to the kernel's TCP and OpenSSL.
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <netinet/in.h>
#include <pthread.h>

#include "net/direct/transport.h"
#include "net/tls/tls_fixture.h"
#include "path/path.h"

// The path has threads by the time that these tests start a broker, which starts its own.
extern "C" const char* __tsan_default_options() {  // NOLINT
  return "die_after_fork=0";
}

namespace tidewave::path {
namespace {

// A child reuses the stacks of its parent's threads, and with them ids that ThreadSanitizer takes for still
// in use. Larger stacks must be new ones.
[[maybe_unused]] const int kChildrenGetNewStacks = pthread_atfork(nullptr, nullptr, [] {
  pthread_attr_t attributes;
  std::size_t size = 0;
  pthread_getattr_default_np(&attributes);
  pthread_attr_getstacksize(&attributes, &size);
  pthread_attr_setstacksize(&attributes, 2 * size);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
});

// Sees what the servers' card sends.
class Tap {
 public:
  explicit Tap(const Path& path) {
    const Namespace::Entered entered(path.servers());
    socket_ = net::Socket(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    const sockaddr_ll card{.sll_family = AF_PACKET,
                           .sll_protocol = htons(ETH_P_ALL),
                           .sll_ifindex = static_cast<int>(if_nametoindex("card"))};
    EXPECT_EQ(bind(socket_.descriptor(), reinterpret_cast<const sockaddr*>(&card), sizeof card), 0);
  }

  // Their headers, for as many as the socket holds.
  std::vector<net::tcp::Segment> sent() const {
    std::vector<net::tcp::Segment> segments;
    std::string packet(1 << 16, '\0');
    sockaddr_ll from{};
    socklen_t size = sizeof from;
    while (recvfrom(socket_.descriptor(), packet.data(), packet.size(), 0, reinterpret_cast<sockaddr*>(&from),
                    &size) > 0) {
      const auto incoming = net::tcp::parse_ip(packet);
      if (from.sll_pkttype != PACKET_OUTGOING || !incoming) continue;
      net::tcp::Segment& segment = segments.emplace_back(net::tcp::parse_segment(incoming->tcp).value());
      segment.payload = {};
      segment.ip_id = static_cast<std::uint8_t>(packet[4]) << 8 | static_cast<std::uint8_t>(packet[5]);
    }
    return segments;
  }

 private:
  net::Socket socket_;
};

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
    broker = net::direct::Broker::start(xdp->object().value());
    ASSERT_TRUE(broker) << broker.error().message;
    const auto guard = net::direct::ResetGuard::start(*broker).value();
    options.direct = net::direct::Transport::open(loop, 0, *xdp, *broker, guard).value();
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

  static int error_of(const net::Socket& socket) {
    int error = 0;
    socklen_t size = sizeof error;
    getsockopt(socket.descriptor(), SOL_SOCKET, SO_ERROR, &error, &size);
    return error;
  }

  std::unique_ptr<Path> path;
  std::optional<Namespace::Entered> among_servers;
  Result<net::Xdp> xdp;
  Result<net::direct::Broker> broker;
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

TEST_F(DirectTransport, HasAPacketSocketThatCannotBeMadeToReceive) {
  const net::direct::Egress egress = broker->open_egress().value();
  const int none = 0;
  EXPECT_NE(setsockopt(egress.descriptor(), SOL_SOCKET, SO_DETACH_FILTER, &none, sizeof none), 0);
  const sockaddr_ll all{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL)};
  ASSERT_EQ(bind(egress.descriptor(), reinterpret_cast<const sockaddr*>(&all), sizeof all), 0);
  net::SecureClient client = viewer();
  ASSERT_TRUE(goes_direct(client));
  std::array<char, 100> frame{};
  EXPECT_EQ(recv(egress.descriptor(), frame.data(), frame.size(), 0), -1);
  EXPECT_EQ(errno, EAGAIN);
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
  EXPECT_EQ(error_of(client.socket()), 0);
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

TEST_F(DirectTransport, DoesNotResetAViewerWhoKeepsItsEndOpen) {
  net::SecureClient client = viewer();
  ASSERT_TRUE(goes_direct(client));
  EXPECT_TRUE(is_whole(client.ask(request(10, "Connection: close\r\n")), 10));
  EXPECT_TRUE(all_closed());
  idle_for(6s);
  EXPECT_EQ(error_of(client.socket()), 0);
}

TEST_F(DirectTransport, ResetsAConnectionThatIsDiscarded) {
  const net::Socket listener = net::Socket::listen({"127.0.0.1", 80}, false).value();
  const Namespace::Entered entered(path->viewers());
  const net::RawClient client(loop, 80);
  net::Socket accepted;
  IpAddress peer;
  ASSERT_TRUE(eventually([&] { return accepted.is_open() || (accepted = listener.accept(peer)).is_open(); }));
  std::unique_ptr<net::Stream> stream = net::make_plain_stream();
  using Outcome = net::direct::Transport::Outcome;
  if (options.direct->take_over(accepted, stream, [](std::uint32_t) {}) != Outcome::kTaken) {
    // Its SYN-ACK was lost, so it has yet to measure a round trip.
    accepted.send("a");
    ASSERT_TRUE(eventually([&] { return accepted.undelivered() == 0; }));
    ASSERT_EQ(options.direct->take_over(accepted, stream, [](std::uint32_t) {}), Outcome::kTaken);
  }
  // The path may lose the one reset, so it is looked for on the card.
  const Tap tap(*path);
  stream->discard_on_close(accepted);
  stream.reset();
  EXPECT_NE(tap.sent().at(0).flags & net::tcp::kRst, 0);
}

TEST_F(DirectTransport, GivesEachPacketAnIdentificationOfItsOwn) {
  net::SecureClient client = viewer();
  ASSERT_TRUE(goes_direct(client));
  const Tap tap(*path);
  EXPECT_TRUE(is_whole(client.ask(request())));
  const std::vector<net::tcp::Segment> sent = tap.sent();
  ASSERT_GT(sent.size(), 3);
  for (std::size_t i = 1; i < sent.size(); ++i)
    EXPECT_GT(static_cast<std::int16_t>(sent[i].ip_id - sent[i - 1].ip_id), 0);
}

TEST_F(DirectTransport, WaitsUntilTheKernelHasMeasuredARoundTrip) {
  ASSERT_TRUE(path->viewers().set_sysctl("net.ipv4.tcp_timestamps", "0"));
  start();
  // The answer to a repeated SYN-ACK measures nothing.
  ASSERT_TRUE(run_iproute("tc", "qdisc replace dev card root bfifo limit 1\n"));
  const std::jthread mend([] {
    std::this_thread::sleep_for(500ms);
    EXPECT_TRUE(run_iproute("tc", "qdisc change dev card root bfifo limit 1000000\n"));
  });
  const Namespace::Entered entered(path->viewers());
  net::RawClient client(loop, server->port());
  hold(client).send({.body = Bytes(net::random_bytes(kSize))});
  ASSERT_TRUE(eventually([&] { return server->stats().bytes_sent > 0; }));
  EXPECT_EQ(direct(), 0);
  EXPECT_TRUE(is_whole(client.reply()));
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
