// Handshakes and records that are garbled on their way. CI also runs this under Valgrind, which alone sees
// what OpenSSL does to memory.
#include "net/http/http2_fixture.h"
#include "net/tls/tls_fixture.h"
#include "support/garble.h"
#include "support/seeds.h"

namespace tidewave::net {
namespace {

// Garbles one of its writes, and follows it with more junk than a record holds, so the server cannot wait.
class GarblingClient : public RawClient {
 public:
  GarblingClient(Loop& loop, std::uint16_t port, Ssl ssl) : RawClient(loop, port), ssl_(std::move(ssl)) {
    SSL_set_bio(ssl_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  }

  // Write 0 is the hello, write 1 ends the client's handshake, and write 2 has the request.
  void garble_write(int nth, const std::string& request, Dice& dice) {
    std::string bytes = next_write();
    for (int write = 0; write < nth; ++write) {
      send(bytes);
      if (write == 1) {
        while (SSL_is_init_finished(ssl_.get()) == 0) ASSERT_TRUE(read_record());
        SSL_write(ssl_.get(), request.data(), static_cast<int>(request.size()));
      }
      while ((bytes = next_write()).empty()) ASSERT_TRUE(read_record());
    }
    send(garbled(bytes, dice) + std::string(70'000, '\xff'));
    read(SIZE_MAX);
  }

 private:
  std::string next_write() {
    SSL_do_handshake(ssl_.get());
    std::string bytes(BIO_ctrl_pending(SSL_get_wbio(ssl_.get())), '\0');
    BIO_read(SSL_get_wbio(ssl_.get()), bytes.data(), static_cast<int>(bytes.size()));
    return bytes;
  }

  bool read_record() {
    std::string record = read(5);
    if (record.size() < 5) return false;
    record += read(as_octets(record.data())[3] << 8 | as_octets(record.data())[4]);
    BIO_write(SSL_get_rbio(ssl_.get()), record.data(), static_cast<int>(record.size()));
    SSL_do_handshake(ssl_.get());
    return true;
  }

  Ssl ssl_;
};

using HostileTls = TlsFixture;

TEST_F(HostileTls, AGarbledWriteEndsOnlyItsOwnConnection) {
  options.limits.head_time = options.limits.idle_time = 10min;
  start_tls();
  const auto connection = [&](int version) {
    Ssl ssl = trusting->new_connection("localhost");
    SSL_set_min_proto_version(ssl.get(), version);
    SSL_set_max_proto_version(ssl.get(), version);
    return ssl;
  };
  std::map<int, SecureClient> bystanders;
  for (const int version : {TLS1_2_VERSION, TLS1_3_VERSION}) {
    SecureClient& client =
        bystanders.try_emplace(version, loop, server->port(), connection(version)).first->second;
    ASSERT_EQ(client.ask(get("/")).status, 200);
  }
  for (const std::uint64_t seed : seeds(200)) {
    SCOPED_TRACE(seed);
    Dice dice(seed, "tls");
    const int version = dice.among({TLS1_2_VERSION, TLS1_3_VERSION});
    SecureClient& bystander = bystanders.at(version);
    Ssl ssl = connection(version);
    const Owned<SSL_SESSION, SSL_SESSION_free> session(SSL_SESSION_dup(SSL_get_session(bystander.ssl())));
    if (dice.percent(40)) SSL_set_session(ssl.get(), session.get());
    const bool is_http2 = dice.percent(50);
    if (is_http2) SSL_set_alpn_protos(ssl.get(), as_octets("\2h2"), 3);
    GarblingClient(loop, server->port(), std::move(ssl))
        .garble_write(
            dice.among({0, 0, 0, 1, 1, 2}),
            is_http2 ? NGHTTP2_CLIENT_MAGIC + frame(NGHTTP2_SETTINGS, 0, 0) + head(1, "/") : get("/"), dice);
    ASSERT_EQ(bystander.ask(get("/")).status, 200);
  }
}

}  // namespace
}  // namespace tidewave::net
