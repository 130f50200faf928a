// What makes handshakes cheap must not make them weaker.
#include <netinet/tcp.h>

#include <set>
#include <thread>

#include "net/tls/key_shares.h"
#include "net/tls/openssl_memory.h"
#include "net/tls/tls_fixture.h"

namespace tidewave::net {
namespace {

// A thread has one stock, whatever test it runs.
void empty_the_stock() {
  restock_key_shares(Instant::max() - 24h, false);
}

class KeyShares : public TlsFixture {
 protected:
  KeyShares() { empty_the_stock(); }

  // The public keys of both sides, in a handshake in memory.
  std::vector<std::string> shake_hands(int version) {
    const Ssl client = trusting->new_connection("localhost");
    const Ssl serving = tls->new_connection();
    SSL_set_msg_callback(serving.get(), nullptr);  // It has no engine.
    SSL_set_max_proto_version(client.get(), version);
    for (SSL* side : {client.get(), serving.get()}) SSL_set1_groups_list(side, "X25519:P-256");
    BIO* near = nullptr;
    BIO* far = nullptr;
    BIO_new_bio_pair(&near, 0, &far, 0);
    SSL_set_bio(client.get(), near, near);
    SSL_set_bio(serving.get(), far, far);
    for (int flight = 0; flight < 3; ++flight) {
      for (SSL* side : {client.get(), serving.get()}) SSL_do_handshake(side);
    }
    std::vector<std::string> keys;
    for (SSL* side : {client.get(), serving.get()}) {
      EXPECT_EQ(SSL_is_init_finished(side), 1);
      EVP_PKEY* theirs = nullptr;
      SSL_get_peer_tmp_key(side, &theirs);  // NOLINT(bugprone-multi-level-implicit-pointer-conversion)
      const Owned<EVP_PKEY, EVP_PKEY_free> key(theirs);
      if (!key) continue;  // TLS 1.2's server keeps none.
      std::size_t size = 32;
      EXPECT_EQ(EVP_PKEY_get_raw_public_key(theirs, as_octets(keys.emplace_back(size, '\0').data()), &size),
                1);
    }
    return keys;
  }
};

TEST_F(KeyShares, ServeOneHandshakeEachAndAreMadeOnTheSpotOnceUsedUp) {
  tls = *TlsServer::load(tls_options);
  for (const int version : {TLS1_3_VERSION, TLS1_2_VERSION}) {
    std::size_t stock = restock_key_shares({}, true);
    ASSERT_GT(stock, 0);
    std::set<std::string> seen;
    for (std::size_t left = stock; left > 0; --left) {
      for (const std::string& key : shake_hands(version)) EXPECT_TRUE(seen.insert(key).second);
      stock -= std::min<std::size_t>(stock, 2);
      EXPECT_EQ(restock_key_shares({}, false), stock);
    }
  }
}

TEST_F(KeyShares, AreLimitedInNumberAndAge) {
  const std::size_t at_once = restock_key_shares({}, true);
  for (std::size_t made = 0; made < kMostKeyShares; made += at_once) restock_key_shares(Instant(1s), true);
  EXPECT_EQ(restock_key_shares(Instant(kKeyShareLife - 1us), true), kMostKeyShares);
  EXPECT_EQ(restock_key_shares(Instant(kKeyShareLife), false), kMostKeyShares - at_once);
  EXPECT_EQ(restock_key_shares(Instant(kKeyShareLife + 1s), false), 0);
}

TEST_F(KeyShares, AreStockedByAViewersPortAlone) {
  start_tls();
  EXPECT_EQ(restock_key_shares(loop.now(), false), 0);
  options.is_public = true;
  start_tls();
  EXPECT_GT(restock_key_shares(loop.now(), false), 0);
}

TEST(OpenSslFreeListsTest, GiveBackWipedBlocksThatAreLargeEnough) {
  const OpenSslFreeLists lists;
  for (std::size_t size = 1; size < 40'000; size += size < 2100 ? 1 : 97) {
    auto* const block = static_cast<char*>(OPENSSL_malloc(size));
    ASSERT_GE(malloc_usable_size(block), size);
    std::fill_n(block, size, 's');
    OPENSSL_free(block);
    auto* const next = static_cast<char*>(OPENSSL_malloc(size));
    ASSERT_GE(malloc_usable_size(next), size);
    // Its first bytes have held an address.
    const std::string_view rest = std::string_view(next, size).substr(std::min(size, sizeof(void*)));
    if (next == block && size < 32'000) {
      ASSERT_EQ(rest.find('s'), std::string_view::npos) << size;
    }
    OPENSSL_free(next);
  }
}

TEST(OpenSslFreeListsTest, KeepAFewBlocksFromMallocAndTakeThoseOfOtherThreads) {
  std::vector<void*> blocks(1000);
  std::thread([&] {
    const OpenSslFreeLists lists;
    for (void*& block : blocks) block = OPENSSL_malloc(1000);
  }).join();
  const OpenSslFreeLists lists;
  for (void* block : blocks) OPENSSL_free(block);
  void* const next = OPENSSL_malloc(1000);
  const auto place = std::ranges::find(blocks, next) - blocks.begin();
  EXPECT_GT(place, 0);
  EXPECT_LT(place, 100);
  OPENSSL_free(next);
}

class VerifiedChainsTest : public TlsFixture {
 protected:
  VerifiedChainsTest() { trusting->verify_each_chain_once(); }

  // `checks` counts the certificates that OpenSSL has verified.
  bool is_accepted(const std::string& host, std::optional<std::time_t> at = std::nullopt) {
    SecureClient client(loop, server->port(), trusting->new_connection(host));
    if (at) X509_VERIFY_PARAM_set_time(SSL_get0_param(client.ssl()), *at);
    SSL_set_verify(client.ssl(), SSL_VERIFY_PEER, [](int valid, X509_STORE_CTX*) {
      ++checks;
      return valid;
    });
    return client.ask(get("/")).status == 200;
  }

  static inline int checks = 0;
};

TEST_F(VerifiedChainsTest, AreVerifiedOnceForEachHost) {
  start_tls();
  for (const char* host : {"localhost", "127.0.0.1"}) {
    checks = 0;
    EXPECT_TRUE(is_accepted(host));
    EXPECT_GT(std::exchange(checks, 0), 0);
    EXPECT_TRUE(is_accepted(host));
    EXPECT_EQ(checks, 0);
  }
  for (const char* host : {"other.example", "127.0.0.2", "other.example", "127.0.0.2"})
    EXPECT_FALSE(is_accepted(host)) << host;
}

TEST_F(VerifiedChainsTest, VouchForNoOtherChainAndNoLaterTime) {
  start_tls();
  EXPECT_TRUE(is_accepted("localhost"));
  EXPECT_FALSE(is_accepted("localhost", std::time(nullptr) + 200 * 365 * (24h / 1s)));
  tls_options.files =
      save("stranger", *make_certificate(*make_authority("test authority"), "server", {"localhost"}));
  ASSERT_TRUE(tls->reload(tls_options));
  EXPECT_FALSE(is_accepted("localhost"));
  EXPECT_FALSE(is_accepted("localhost"));
}

class EndOfHandshake : public TlsFixture {
 protected:
  // The client's last flight has then been sent, and the server has not run since.
  void shake_hands(SecureClient& client) {
    while (SSL_do_handshake(client.ssl()) != 1) {
      std::array<char, 1> byte{};
      ASSERT_TRUE(
          eventually([&] { return recv(client.socket().descriptor(), byte.data(), 1, MSG_PEEK) > 0; }));
    }
  }
};

TEST_F(EndOfHandshake, ATicketWaitsForTheReplyToARequestThatHasCome) {
  start_tls();
  SecureClient client = connect();
  shake_hands(client);
  const std::string request = get("/");
  ASSERT_GT(SSL_write(client.ssl(), request.data(), static_cast<int>(request.size())), 0);
  const auto packets = [&] {
    struct {
      std::array<char, 152> before;
      std::uint32_t data_segs_in;  // <netinet/tcp.h> lacks the later fields of tcp_info.
    } info{};
    socklen_t size = sizeof info;
    getsockopt(client.socket().descriptor(), IPPROTO_TCP, TCP_INFO, &info, &size);
    return info.data_segs_in;
  };
  const std::uint32_t before = packets();
  const Instant began = loop.now();
  EXPECT_EQ(client.ask("").status, 200);
  EXPECT_EQ(SSL_SESSION_has_ticket(SSL_get_session(client.ssl())), 1);
  // On a slow machine the kernel may not wait for so long.
  EXPECT_LE(packets() - before, loop.now() - began < 100ms ? 1 : 2);
}

TEST_F(EndOfHandshake, IsAcknowledgedAtOnceIfNoTicketFollows) {
  tls_options.tickets = false;
  start_tls();
  SecureClient client = connect();
  shake_hands(client);
  ASSERT_TRUE(eventually([&] { return server->stats().handshakes == 1; }));
  EXPECT_EQ(client.socket().undelivered(), 0);
}

}  // namespace
}  // namespace tidewave::net
