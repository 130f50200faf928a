#include <atomic>
#include <list>

#include "base/digest.h"
#include "net/client/transport.h"
#include "net/io/workers.h"
#include "net/tls/tls_fixture.h"

namespace tidewave::net {
namespace {

// Sends an upload back, and leaves all else to another handler.
class Mirror final : public http::Handler {
 public:
  explicit Mirror(http::Handler& others) : others_(others) {}

  std::unique_ptr<http::BodyWatcher> watch_body(const http::Request& /*head*/) override {
    return std::make_unique<Watcher>(watched);
  }
  void handle(const http::Request& request, http::Responder responder) override {
    if (request.body.empty()) return others_.handle(request, std::move(responder));
    EXPECT_EQ(Digest::of(request.body), Digest::of(request.body.view()));
    last = request.body;
    responder.send({.body = request.body});
  }

  Bytes last;
  std::string watched;

 private:
  struct Watcher final : http::BodyWatcher {
    explicit Watcher(std::string& into) : seen(into) {}
    void on_body(std::string_view so_far) override { seen = so_far; }
    std::string& seen;
  };

  http::Handler& others_;
};

// Servers and callers on a loop with workers. The parameter says whether they use TLS.
class OffloadedTransfers : public TlsFixture, public testing::WithParamInterface<bool> {
 protected:
  static constexpr int kThreads = 3;
  static constexpr std::size_t kLarge = 12'000'001;  // More than the kernel holds for a connection.

  OffloadedTransfers() {
    loop.workers().start(Workers::Lane::kHandshakes, 1);
    loop.workers().start(Workers::Lane::kTransfers, kThreads);
    trusting->use_own_records();
    options.limits.body_size = 2 * kLarge;
    if (GetParam()) options.tls = *TlsServer::load(tls_options);
    listen();
  }
  ~OffloadedTransfers() override {
    release_workers();
    server.reset();
  }

  void listen() {
    server.reset();
    server = Server::listen(loop, mirror, options).value();
    options.address.port = server->port();
  }
  std::unique_ptr<RawClient> client() {
    if (!GetParam()) return std::make_unique<RawClient>(loop, server->port());
    return std::make_unique<SecureClient>(loop, server->port(), trusting->new_connection("127.0.0.1"));
  }
  static std::string head_of_put(std::string_view framing) {
    return fmt::format("PUT /up HTTP/1.1\r\nHost: a\r\n{}\r\n\r\n", framing);
  }
  static Call upload_of(Bytes body) {
    return {.method = http::Method::kPut,
            .target = "/up",
            .body = std::move(body),
            .timeout = 60s,
            .expects_object = true};
  }
  Result<http::Response> call(Call request) {
    std::optional<Result<http::Response>> reply;
    const Handle pending =
        transport.send(options.address, std::move(request), [&](auto got) { reply = got; });
    EXPECT_TRUE(eventually([&] { return reply.has_value(); }));
    return reply.value_or(fail("no reply"));
  }
  http::Responder held_request_of(RawClient& client) {
    client.send(get("/hold"));
    EXPECT_TRUE(eventually([&] { return !handler.held.empty(); }));
    return handler.held.at(0);
  }

  void occupy_workers() {
    are_occupied = true;
    for (int i = 0; i < kThreads; ++i) {
      const auto wait = [this] {
        ++waiting;
        are_occupied.wait(true);
      };
      occupations.push_back(loop.workers().run({Workers::Lane::kTransfers, this}, wait, [] {}));
    }
    ASSERT_TRUE(eventually([&] { return waiting == kThreads; }));
  }
  void release_workers() {
    are_occupied = false;
    are_occupied.notify_all();
  }

  Mirror mirror{handler};
  PooledTransport transport{loop, "", {.tls = GetParam() ? trusting.get() : nullptr}};
  std::atomic<bool> are_occupied = false;
  std::atomic<int> waiting = 0;
  std::vector<Handle> occupations;
};

TEST_P(OffloadedTransfers, CarryBodiesBothWaysAndLargeOnesComeWithTheirDigest) {
  for (const std::size_t size : {1UL, 32'767UL, 32'768UL, 65'537UL, 1'048'576UL, kLarge, 2UL}) {
    const Bytes body(random_bytes(size));
    const auto reply = call(upload_of(body));
    ASSERT_TRUE(reply) << reply.error().message;
    EXPECT_TRUE(reply->body.view() == body.view()) << size;
    EXPECT_EQ(Digest::of(reply->body), Digest::of(body)) << size;
    if (size < 1'000'000) continue;
    EXPECT_NE(mirror.last.known_digest(), nullptr) << size;
    EXPECT_NE(reply->body.known_digest(), nullptr) << size;
  }
  EXPECT_EQ(server->stats().accepted, 1);
}

TEST_P(OffloadedTransfers, HoldUpNoSmallExchange) {
  occupy_workers();
  std::optional<std::size_t> size;
  const Handle large = transport.send(options.address, {.target = "/bytes/100000", .timeout = 60s},
                                      [&](const auto& reply) { size = reply ? reply->body.size() : 0; });
  ASSERT_TRUE(eventually([&] { return handler.seen.size() == 1; }));
  EXPECT_EQ(call(upload_of(Bytes("a vote"))).value().body.view(), "a vote");
  EXPECT_FALSE(size);
  release_workers();
  ASSERT_TRUE(eventually([&] { return size.has_value(); }));
  EXPECT_EQ(size, 100'000);
}

TEST_P(OffloadedTransfers, TakeChunksHoweverTheyAreSplitAndTheRequestBehindThem) {
  std::mt19937 random(1);
  const auto sender = client();
  for (int round = 0; round < 20; ++round) {
    const std::string body = random_bytes(300'000 + round);
    std::string wire = head_of_put("Transfer-Encoding: chunked");
    for (std::size_t at = 0, size = 0; at < body.size(); at += size) {
      size = std::min<std::size_t>(1 + random() % 3000, body.size() - at);
      wire += fmt::format("{:x}\r\n{}\r\n", size, body.substr(at, size));
    }
    wire += "0\r\n\r\n" + get("/next");
    // The pieces grow shorter, so that the last ones cut the framing.
    for (std::string_view rest = wire; !rest.empty();) {
      const std::string_view piece = rest.substr(0, 1 + random() % (rest.size() / 3 + 1));
      sender->send(piece);
      rest.remove_prefix(piece.size());
      idle_for(100us);
    }
    ASSERT_TRUE(sender->reply().body.view() == body) << round;
    EXPECT_THAT(sender->reply().body.view(), testing::HasSubstr("/next"));
    EXPECT_TRUE(body.starts_with(mirror.watched));
  }
}

TEST_P(OffloadedTransfers, ShowAWatcherTheBodyBeforeItEnds) {
  const auto sender = client();
  sender->send(head_of_put("Transfer-Encoding: chunked") + "40000\r\n" + random_bytes(0x40000) + "\r\n");
  EXPECT_TRUE(eventually([&] { return mirror.watched == random_bytes(0x40000); }));
}

TEST_P(OffloadedTransfers, RefuseABodyThatGrowsTooLargeOrMalformed) {
  options.limits.body_size = 0x50000;
  listen();
  for (const auto& [ending, status] : {std::pair("40000\r\n", 413), std::pair("not hex\r\n", 400)}) {
    const auto sender = client();
    sender->send(head_of_put("Transfer-Encoding: chunked") + "40000\r\n" + random_bytes(0x40000) + "\r\n" +
                 ending);
    EXPECT_EQ(sender->reply().status, status);
  }
  EXPECT_TRUE(mirror.last.empty());
}

TEST_P(OffloadedTransfers, DeliverAnUploadWhoseSenderLeftOnlyIfItIsWhole) {
  const std::string body = random_bytes(500'000);
  for (const std::size_t size : {body.size() - 1, body.size()}) {
    const auto sender = client();
    sender->send(head_of_put("Content-Length: 500000") + body.substr(0, size));
    sender->socket().close_output();
    EXPECT_EQ(sender->reply().status, size == body.size() ? 200 : 0);
    EXPECT_EQ(mirror.last.size(), size == body.size() ? size : 0);
  }
}

TEST_P(OffloadedTransfers, SendNoMoreThanTheHandlerAllows) {
  const auto reader = client();
  const http::Responder responder = held_request_of(*reader);
  responder.limit_output(0);
  responder.send({.body = Bytes(random_bytes(kLarge))});
  // The second does not fit into the socket, so a part of it comes back from the worker.
  for (const std::size_t allowed : {100'000, 9'000'000, 40'000}) {
    const std::uint64_t before = server->stats().bytes_sent;
    responder.limit_output(allowed);
    idle_for(20ms);
    ASSERT_EQ(reader->read(allowed).size(), allowed);
    ASSERT_TRUE(eventually([&] { return server->stats().bytes_sent >= before + allowed; }));
    idle_for(20ms);
    EXPECT_EQ(server->stats().bytes_sent, before + allowed);
  }
}

// A shield's send window and an origin's background sender go by this sum.
TEST_P(OffloadedTransfers, CountNoByteTwiceInTheBacklog) {
  constexpr std::size_t kSize = 500'000;
  const auto reader = client();
  const http::Responder responder = held_request_of(*reader);
  const auto end = [&] {
    const http::SocketCounters socket = responder.socket_counters();
    return static_cast<double>(socket.acknowledged + socket.backlog);
  };
  const double before = end();
  occupy_workers();
  responder.send({.body = Bytes(random_bytes(kSize))});
  idle_for(1ms);
  EXPECT_NEAR(end(), before + kSize, kSize / 100.0);
  // With the loop at rest, the worker's outcome is not taken.
  release_workers();
  for (int tries = 0;
       tries < 30'000 && static_cast<double>(responder.socket_counters().acknowledged) < before + 10'000;
       ++tries)
    std::this_thread::sleep_for(1ms);
  EXPECT_LT(end(), before + kSize * 1.01);
  EXPECT_EQ(reader->reply().body.size(), kSize);
}

TEST_P(OffloadedTransfers, GiveWholeRepliesOrErrorsWhileCallersLeaveAndTheServerRestarts) {
  std::mt19937 random(2);
  const Bytes noise(random_bytes(3'000'000));
  std::array<Handle, 12> calls;
  int answered = 0;
  for (int round = 0; round < 300; ++round) {
    for (Handle& pending : calls) {
      if (pending && random() % 20 != 0) continue;
      const Bytes body = noise.slice(random() % noise.size());
      pending = transport.send(options.address, upload_of(body), [&, body](const auto& reply) {
        EXPECT_TRUE(!reply ||
                    (reply->body.view() == body.view() && Digest::of(reply->body) == Digest::of(body)));
        answered += reply ? 1 : 0;
        pending.reset();
      });
    }
    idle_for(Duration(random() % 3000));
    if (round % 50 != 49) continue;
    const int before = answered;
    ASSERT_TRUE(
        eventually([&] { return answered > before || std::ranges::all_of(calls, std::logical_not()); }));
    listen();
  }
  EXPECT_GT(answered, 0);
}

INSTANTIATE_TEST_SUITE_P(PlainAndTls, OffloadedTransfers, testing::Bool());

}  // namespace
}  // namespace tidewave::net
