#include <atomic>
#include <list>

#include "net/client/transport.h"
#include "net/io/workers.h"
#include "net/tls/tls_fixture.h"

namespace tidewave::net {
namespace {

// Mutual TLS on a loop with one thread for handshakes. The test can hold a handshake at its check of the
// certificate.
class OffloadedHandshakes : public TlsFixture {
 protected:
  OffloadedHandshakes() {
    loop.workers().start(Workers::Lane::kHandshakes, 1);
    TlsFiles files = save("client", *make_certificate(authority, "client", {}));
    files.authority = tls_options.files.authority = authority_file;
    trusting = *TlsClient::load(files);
    files.is_revoked = tls_options.files.is_revoked = [this](const std::string&) {
      ++checks;
      if (std::this_thread::get_id() == loops_thread) {
        ADD_FAILURE() << "the loop makes a handshake";
      } else {
        is_held.wait(true);
      }
      return is_revoked.load();
    };
    checking = *TlsClient::load(files);
    start_tls();
  }
  ~OffloadedHandshakes() override {
    release();
    server.reset();
  }

  void release() {
    is_held = false;
    is_held.notify_all();
  }
  // Leaves the client's side done, and the server's held.
  void hold_handshake_of(SecureClient& client) {
    is_held = true;
    const int before = checks;
    client.send(get("/held"));
    ASSERT_TRUE(eventually([&] { return checks > before; }));
  }

  const std::thread::id loops_thread = std::this_thread::get_id();
  std::shared_ptr<TlsClient> checking;
  std::atomic<int> checks = 0;
  std::atomic<bool> is_held = false;
  std::atomic<bool> is_revoked = false;
};

TEST_F(OffloadedHandshakes, HoldUpNoConnectionThatIsOpen) {
  SecureClient open = connect();
  EXPECT_EQ(open.ask(get("/first")).status, 200);
  SecureClient newcomer = connect();
  hold_handshake_of(newcomer);
  EXPECT_EQ(open.ask(get("/second")).status, 200);
  release();
  EXPECT_EQ(newcomer.reply().status, 200);
  EXPECT_EQ(server->stats().handshakes, 2);
}

TEST_F(OffloadedHandshakes, OfCallsHoldUpNoConnectionThatIsOpen) {
  SecureClient open = connect();
  EXPECT_EQ(open.ask(get("/first")).status, 200);
  PooledTransport transport(loop, "", {.tls = checking.get()});
  int status = 0;
  is_held = true;
  const Handle call = transport.send({"127.0.0.1", server->port()}, {.target = "/", .timeout = 60s},
                                     [&](const auto& reply) { status = reply ? reply->status : -1; });
  ASSERT_TRUE(eventually([&] { return checks == 2; }));
  EXPECT_EQ(open.ask(get("/second")).status, 200);
  release();
  ASSERT_TRUE(eventually([&] { return status != 0; }));
  EXPECT_EQ(status, 200);
}

TEST_F(OffloadedHandshakes, RefuseARevokedCertificate) {
  is_revoked = true;
  EXPECT_EQ(connect().ask(get("/")).status, 0);
  EXPECT_TRUE(all_closed());
  EXPECT_EQ(server->stats().handshakes_failed, 1);
  EXPECT_THAT(handler.seen, testing::IsEmpty());
}

// Its certificate may have been revoked just after the check.
TEST_F(OffloadedHandshakes, DeliverNothingOnceThePortHasClosed) {
  for (const bool worker_ends_first : {false, true}) {
    SecureClient client = connect();
    hold_handshake_of(client);
    if (worker_ends_first) {
      release();
      std::this_thread::sleep_for(50ms);
    }
    server->close_port(Unanswered::kFinish);
    release();
    EXPECT_EQ(client.reply().status, 0);
    ASSERT_TRUE(server->reopen_port());
  }
  EXPECT_THAT(handler.seen, testing::IsEmpty());
}

TEST_F(OffloadedHandshakes, AreNotMadeForClientsThatLeftTheQueue) {
  SecureClient first = connect();
  hold_handshake_of(first);
  std::list<SecureClient> crowd;
  for (int i = 0; i < 20; ++i)
    SSL_do_handshake(crowd.emplace_back(loop, server->port(), trusting->new_connection("127.0.0.1")).ssl());
  ASSERT_TRUE(eventually([&] { return server->stats().connections == 21 && server->count_ready() == 0; }));
  idle_for(20ms);  // Their first steps are now in the workers' queue.
  for (const SecureClient& client : crowd) client.socket().close_output();
  release();
  for (SecureClient& client : crowd) {
    std::array<char, 1> byte{};
    Transfer read;
    ASSERT_TRUE(eventually([&] {
      read = client.socket().receive(byte);
      return read.ended || read.bytes > 0;
    }));
    EXPECT_EQ(read.bytes, 0);
  }
}

TEST_F(OffloadedHandshakes, EndWithTheirServerOrCallerAtAnyStep) {
  for (int polls = 0; polls < 40; ++polls) {
    PooledTransport transport(loop, "", {.tls = checking.get()});
    const Handle call = transport.send({"127.0.0.1", server->port()}, {.target = "/"}, [](const auto&) {});
    loop.run_until([left = polls]() mutable { return left-- == 0; }, 30s);
    server.reset();
    start_tls();
  }
  EXPECT_EQ(connect().ask(get("/")).status, 200);
}

}  // namespace
}  // namespace tidewave::net
