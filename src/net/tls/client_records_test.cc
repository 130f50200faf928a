#include "net/tls/client_records.h"

#include "net/client/transport.h"
#include "net/tls/tls_fixture.h"

namespace tidewave::net {
namespace {

class ClientRecordsTest : public TlsFixture {
 protected:
  ClientRecordsTest() {
    trusting->use_own_records();
    options.limits.body_size = 16 << 20;
  }

  // After one exchange through OpenSSL.
  std::unique_ptr<ClientRecords> take_over(SecureClient& client) {
    EXPECT_EQ(client.ask(get("/")).status, 200);
    return ClientRecords::take_over(client.ssl());
  }
  // All that comes until the connection ends, in small reads, and how it ended.
  std::pair<std::string, ClientTransfer> read_to_the_end(ClientRecords& records) {
    std::string all;
    ClientTransfer got;
    EXPECT_TRUE(eventually([&] {
      std::array<char, 1000> buffer{};
      while ((got = records.read(buffer)).bytes > 0) all.append(buffer.data(), got.bytes);
      return !got.error.empty();
    }));
    return {all, got};
  }
};

TEST_F(ClientRecordsTest, CarryOnUnderEveryCipherAfterTicketsAndThroughChangesOfKey) {
  tls_options.records_per_key = 10;
  start_tls();
  for (const char* cipher :
       {"TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384", "TLS_CHACHA20_POLY1305_SHA256"}) {
    SecureClient client = connect();
    SSL_set_ciphersuites(client.ssl(), cipher);
    const auto records = take_over(client);
    ASSERT_TRUE(records) << cipher;
    const std::string request = get("/bytes/500000", "Connection: close\r\n");
    EXPECT_EQ(records->write(request.substr(0, 5), request.substr(5)).bytes, request.size());
    const auto [reply, end] = read_to_the_end(*records);
    EXPECT_TRUE(reply.ends_with(random_bytes(500'000))) << cipher;
    EXPECT_TRUE(end.closed) << end.error;
  }
}

TEST_F(ClientRecordsTest, LeaveToOpenSslWhatTheyHaveNoKeysFor) {
  start_tls();
  SecureClient old = connect();
  SSL_set_max_proto_version(old.ssl(), TLS1_2_VERSION);
  EXPECT_FALSE(take_over(old));
  SecureClient updated = connect();
  EXPECT_EQ(updated.ask(get("/")).status, 200);
  SSL_key_update(updated.ssl(), SSL_KEY_UPDATE_NOT_REQUESTED);
  EXPECT_FALSE(take_over(updated));
}

TEST_F(ClientRecordsTest, GiveNothingOfARecordThatIsOutOfPlace) {
  start_tls();
  SecureClient client = connect();
  const auto records = take_over(client);
  ASSERT_TRUE(records);
  records->write(get("/lost"), {});
  std::array<char, 4096> lost{};
  ASSERT_TRUE(eventually([&] { return client.socket().receive(lost).bytes > 0; }));
  records->write(get("/next"), {});
  const auto [reply, end] = read_to_the_end(*records);
  EXPECT_EQ(reply, "");
  EXPECT_FALSE(end.closed);
}

TEST_F(ClientRecordsTest, TakeACutConnectionForNoEnd) {
  start_tls();
  SecureClient client = connect();
  const auto records = take_over(client);
  ASSERT_TRUE(records);
  shutdown(client.socket().descriptor(), SHUT_RD);
  EXPECT_FALSE(read_to_the_end(*records).second.closed);
}

TEST_F(ClientRecordsTest, CarryCallsOfAnySizeOnOneConnection) {
  start_tls();
  PooledTransport transport(loop, "", {.tls = trusting.get()});
  for (const std::size_t size : {100'000, 1, 16'384, 65'537, 12'000'001, 2}) {
    const std::string body = random_bytes(size);
    std::optional<Result<Bytes>> echo;
    const Handle call =
        transport.send({"127.0.0.1", server->port()},
                       {.method = http::Method::kPut, .target = "/", .body = Bytes(body), .timeout = 60s},
                       [&](const auto& reply) { echo = http::body_of(reply); });
    ASSERT_TRUE(eventually([&] { return echo.has_value(); }));
    EXPECT_TRUE(echo.value_or(Bytes()).value_or(Bytes()).view() == "/ " + body) << size;
  }
  EXPECT_EQ(server->stats().accepted, 1);
}

}  // namespace
}  // namespace tidewave::net
