#include <openssl/conf.h>

#include <list>

#include "net/tls/tls_engine.h"
#include "net/tls/tls_fixture.h"

namespace tidewave::net {
namespace {

using testing::HasSubstr;
using TlsTest = TlsFixture;
using Session = Owned<SSL_SESSION, SSL_SESSION_free>;

struct Suite {
  int version;
  const char* cipher;
};
constexpr std::array<Suite, 6> kSuites{{{TLS1_3_VERSION, "TLS_AES_128_GCM_SHA256"},
                                        {TLS1_3_VERSION, "TLS_AES_256_GCM_SHA384"},
                                        {TLS1_3_VERSION, "TLS_CHACHA20_POLY1305_SHA256"},
                                        {TLS1_2_VERSION, "ECDHE-ECDSA-AES128-GCM-SHA256"},
                                        {TLS1_2_VERSION, "ECDHE-ECDSA-AES256-GCM-SHA384"},
                                        {TLS1_2_VERSION, "ECDHE-ECDSA-CHACHA20-POLY1305"}}};

void insist_on(SSL* ssl, const Suite& suite) {
  SSL_set_max_proto_version(ssl, suite.version);
  (suite.version == TLS1_3_VERSION ? SSL_set_ciphersuites : SSL_set_cipher_list)(ssl, suite.cipher);
}

TEST_F(TlsTest, CarriesBodiesBothWaysUnderEveryCipherAndClosesCleanly) {
  options.limits.body_size = 1 << 20;
  start_tls();
  for (const Suite& suite : kSuites) {
    SCOPED_TRACE(suite.cipher);
    SecureClient client = connect();
    insist_on(client.ssl(), suite);
    for (const std::size_t size : {0, 1, 16'300, 16'384, 262'144, 12'000'001}) {
      EXPECT_TRUE(client.ask(get(fmt::format("/bytes/{}", size))).body.view() == random_bytes(size)) << size;
    }
    EXPECT_STREQ(SSL_get_cipher_name(client.ssl()), suite.cipher);
    const std::string upload = random_bytes(300'000);
    const std::string request = get("/up", "Content-Length: 300000\r\nConnection: close\r\n") + upload;
    EXPECT_TRUE(client.ask(request).body.view() == "/up " + upload);
    EXPECT_TRUE(client.is_closed());
    EXPECT_EQ(client.last_error, SSL_ERROR_ZERO_RETURN);
  }
}

TEST_F(TlsTest, FollowsAClientsKeyUpdatesPaddingAndRecordSize) {
  start_tls();
  for (const int fragment : {TLSEXT_max_fragment_length_DISABLED, TLSEXT_max_fragment_length_512}) {
    SecureClient client = connect();
    SSL_set_tlsext_max_fragment_length(client.ssl(), fragment);
    SSL_set_block_padding(client.ssl(), 256);
    for (int i = 0; i < 50; ++i) {
      ASSERT_TRUE(client.ask(get("/bytes/40000")).body.view() == random_bytes(40'000));
      SSL_key_update(client.ssl(), i % 2 == 0 ? SSL_KEY_UPDATE_REQUESTED : SSL_KEY_UPDATE_NOT_REQUESTED);
    }
  }
}

TEST_F(TlsTest, AnswersAForgedRecordWithAnAlert) {
  start_tls();
  SecureClient client = connect();
  client.ask(get("/"));
  client.socket().send(std::string("\x17\3\3\0\x20", 5) + random_bytes(32));
  EXPECT_TRUE(client.is_closed());
  EXPECT_THAT(client.last_reason, HasSubstr("bad record mac"));
}

// The second request goes through a buffer, so that the test can change it.
TEST_F(TlsTest, RefusesATls12RecordThatIsChangedOrRepeated) {
  start_tls();
  for (const Suite& suite : std::span(kSuites).last(3)) {
    for (std::size_t at = 0, size = 1; at <= size; ++at) {
      if (at == 3 || at == 4) continue;  // With another length, the server waits for the rest.
      SecureClient client = connect();
      insist_on(client.ssl(), suite);
      client.ask(get("/"));
      BIO* buffer = BIO_new(BIO_s_mem());
      SSL_set0_wbio(client.ssl(), buffer);
      client.send(get("/hold"));
      std::string record(BIO_ctrl_pending(buffer), '\0');
      size = BIO_read(buffer, record.data(), static_cast<int>(record.size()));
      if (at < size) record[at] ^= 1;
      client.socket().send(at < size ? record : record + record);
      EXPECT_TRUE(client.is_closed());
      EXPECT_THAT(client.last_reason, HasSubstr("bad record mac")) << suite.cipher << " " << at;
      EXPECT_EQ(std::exchange(handler.held, {}).size(), at < size ? 0 : 1);
    }
  }
}

TEST_F(TlsTest, DeclinesToRenegotiate) {
  start_tls();
  SecureClient client = connect();
  insist_on(client.ssl(), kSuites.back());
  client.ask(get("/"));
  SSL_clear_options(client.ssl(), SSL_OP_NO_RENEGOTIATION);
  ASSERT_EQ(SSL_renegotiate(client.ssl()), 1);
  EXPECT_TRUE(client.is_closed());
  EXPECT_THAT(client.last_reason, HasSubstr("no renegotiation"));
}

TEST_F(TlsTest, RefusesPlainTextAndOldVersions) {
  start_tls();
  RawClient plain(loop, server->port());
  plain.send(get("/"));
  EXPECT_THAT(plain.read(100), testing::Not(HasSubstr("HTTP")));
  SecureClient old = connect();
  SSL_set_cipher_list(old.ssl(), "DEFAULT:@SECLEVEL=0");
  SSL_set_min_proto_version(old.ssl(), TLS1_1_VERSION);
  SSL_set_max_proto_version(old.ssl(), TLS1_1_VERSION);
  EXPECT_EQ(old.ask(get("/")).status, 0);
  EXPECT_EQ(server->stats().handshakes_failed, 2);
}

TEST_F(TlsTest, OffersNothingThatTheMachinesConfigurationForbids) {
  // Which of kSuites get an answer.
  const auto served_under = [&](std::string_view policy) -> std::string {
    std::ofstream(folder / "openssl.cnf")
        << "openssl_conf=init\n[init]\nssl_conf=ssl\n[ssl]\nsystem_default=policy\n[policy]\n"
        << policy;
    EXPECT_EQ(CONF_modules_load_file((folder / "openssl.cnf").c_str(), nullptr, 0), 1);
    const auto loaded = TlsServer::load(tls_options);
    CONF_modules_finish();
    CONF_modules_load_file(nullptr, nullptr, CONF_MFLAGS_IGNORE_MISSING_FILE);
    if (!loaded) return loaded.error().message;
    options.tls = *loaded;
    start();
    std::string served;
    for (const Suite& suite : kSuites) {
      SecureClient client = connect();
      insist_on(client.ssl(), suite);
      served += client.ask(get("/")).status == 200 && SSL_version(client.ssl()) == suite.version ? 'y' : '-';
    }
    return served;
  };
  EXPECT_EQ(served_under("MinProtocol=TLSv1"), "yyyyyy");
  EXPECT_EQ(served_under("MinProtocol=TLSv1.3"), "yyy---");
  EXPECT_EQ(served_under("MaxProtocol=TLSv1.2"), "---yyy");
  EXPECT_EQ(served_under("Ciphersuites=TLS_AES_256_GCM_SHA384\nCipherString=DEFAULT:!AES128"), "-y--yy");
  EXPECT_EQ(served_under("CipherString=AES128-SHA"), "yyy---");
  EXPECT_EQ(served_under("Ciphersuites=TLS_AES_128_CCM_SHA256"), "---yyy");
  EXPECT_THAT(served_under("Ciphersuites=TLS_AES_128_CCM_SHA256\nCipherString=AES128-SHA"),
              HasSubstr("OpenSSL configuration allows none"));
}

TEST_F(TlsTest, AtTheRecordLimitChangesKeyOrSaysGoodbye) {
  tls_options.records_per_key = 10;
  start_tls();
  const std::string body = random_bytes(1'000'000);
  for (const Suite& suite : kSuites) {
    SCOPED_TRACE(suite.cipher);
    SecureClient client = connect();
    insist_on(client.ssl(), suite);
    const Bytes got = client.ask(get("/bytes/1000000", "Connection: close\r\n")).body;
    EXPECT_TRUE(body.starts_with(got.view()));
    EXPECT_EQ(got.size() / kRecordContentSize, suite.version == TLS1_3_VERSION ? 61 : 8);
    EXPECT_TRUE(client.is_closed());
    EXPECT_EQ(client.last_error, SSL_ERROR_ZERO_RETURN);
  }
  std::ofstream(folder / "script") << get("/bytes/1000000", "Connection: close\r\n");
  EXPECT_TRUE(output_of(fmt::format("gnutls-cli --logfile log --x509cafile {} -p {} 127.0.0.1 < script",
                                    authority_file, server->port()))
                  .ends_with(body));
}

TEST_F(TlsTest, ResumesOnAnotherServerOnlyWithTheSameSecret) {
  for (const Suite& suite : {kSuites.front(), kSuites.back()}) {
    for (const std::string second_secret : {"site a", "site b", ""}) {
      start_tls();
      tls->ticket_keys().share(Digest::of("site a"), {Digest::of("site a")});
      SecureClient first = connect();
      insist_on(first.ssl(), suite);
      first.ask(get("/"));
      const Session session(SSL_get1_session(first.ssl()));

      start_tls();
      if (!second_secret.empty()) tls->ticket_keys().share(std::nullopt, {Digest::of(second_secret)});
      SecureClient second = connect();
      insist_on(second.ssl(), suite);
      SSL_set_session(second.ssl(), session.get());
      EXPECT_EQ(second.ask(get("/")).status, 200);
      EXPECT_EQ(server->stats().handshakes_resumed, second_secret == "site a" ? 1 : 0) << suite.cipher;
    }
  }
}

TEST_F(TlsTest, ANewCertificateDropsNobodyAndABadOneChangesNothing) {
  start_tls();
  SecureClient playing = connect();
  playing.ask(get("/"));
  const auto reaches = [&](const std::string& name) {
    return SecureClient(loop, server->port(), trusting->new_connection(name)).ask(get("/")).status == 200;
  };
  EXPECT_FALSE(reaches("new.test"));
  const Credential renewed = *make_certificate(authority, "new", {"new.test"});
  save("server", renewed);
  ASSERT_TRUE(tls->reload(tls_options));
  EXPECT_TRUE(reaches("new.test"));

  save("server", {renewed.certificate, authority.key});
  EXPECT_THAT(tls->reload(tls_options).error().message, HasSubstr("server.key"));
  tls_options.files.certificate += ".missing";
  EXPECT_THAT(tls->reload(tls_options).error().message, HasSubstr("No such file"));
  EXPECT_TRUE(reaches("new.test"));
  EXPECT_EQ(playing.ask(get("/")).status, 200);
}

TEST_F(TlsTest, MutualTlsAdmitsOnlyTheClustersOwnCertificates) {
  tls_options.files.authority = authority_file;
  const auto admits = [&](TlsFiles files) {
    files.authority = authority_file;
    Ssl ssl = (*TlsClient::load(files))->new_connection("127.0.0.1");
    return SecureClient(loop, server->port(), std::move(ssl)).ask(get("/")).status == 200;
  };
  start_tls();
  const TlsFiles member = save("member", *make_certificate(authority, "member", {}));
  EXPECT_TRUE(admits(member));
  EXPECT_FALSE(admits({}));
  EXPECT_FALSE(admits(save("stranger", *make_certificate(*make_authority("test authority"), "member", {}))));

  tls_options.files = member;
  start_tls();
  EXPECT_FALSE(admits(member)) << "a client's certificate served as a server's";
}

TEST_F(TlsTest, PlayingViewersGoBeforeABurstOfHandshakes) {
  options.limits.head_time = 5min;  // The newcomers share one thread, which a sanitizer slows.
  start_tls();
  SecureClient playing = connect();
  playing.ask(get("/"));
  std::list<SecureClient> newcomers;
  for (int i = 0; i < 200; ++i)
    newcomers.emplace_back(loop, server->port(), trusting->new_connection("localhost"));
  ASSERT_TRUE(eventually([&] { return server->stats().connections == 201; }));
  for (SecureClient& client : newcomers) SSL_do_handshake(client.ssl());
  EXPECT_EQ(playing.ask(get("/")).status, 200);
  const auto answered = std::count_if(newcomers.begin(), newcomers.end(), [](SecureClient& client) {
    return SSL_do_handshake(client.ssl()) == 1;
  });
  EXPECT_LT(answered, 10);
  for (SecureClient& client : newcomers) EXPECT_EQ(client.ask(get("/")).status, 200);
}

TEST_F(TlsTest, DoesNoHandshakeForAClientThatHasLeft) {
  start_tls();
  SecureClient client = connect();
  SSL_do_handshake(client.ssl());
  client.socket().close_output();
  ASSERT_TRUE(all_closed());
  std::array<char, 1> answer{};
  EXPECT_EQ(client.socket().receive(answer).bytes, 0);
}

TEST_F(TlsTest, IdleAndStuckClientsHoldLittleMemory) {
  start_tls();
  constexpr std::size_t kClients = 20;
  const Bytes body(random_bytes(30'000'000));
  for (const auto& [target, most] : {std::pair("/bytes/100000", 5 << 10), std::pair("/hold", 48 << 10)}) {
    start_tls();
    std::list<SecureClient> clients;
    for (std::size_t i = 0; i < kClients; ++i) {
      clients.emplace_back(loop, server->port(), trusting->new_connection("localhost")).send(get(target));
    }
    ASSERT_TRUE(eventually([&] { return server->stats().requests == kClients; }));
    for (const http::Responder& responder : std::exchange(handler.held, {})) responder.send({.body = body});
    idle_for(200ms);
    EXPECT_LT(memory_of_server(), kClients * most) << target;
  }
}

TEST_F(TlsTest, IdleTls12ClientsHoldLittleMemory) {
  start_tls();
  std::list<SecureClient> clients;
  for (int i = 0; i < 50; ++i) {
    SecureClient& client = clients.emplace_back(loop, server->port(), trusting->new_connection("localhost"));
    insist_on(client.ssl(), kSuites[3]);
    ASSERT_EQ(client.ask(get("/bytes/100000")).status, 200);
  }
  EXPECT_LT(memory_of_server(), clients.size() * 6500);
}

TEST_F(TlsTest, GnuTlsReadsTls12) {
  start_tls();
  std::ofstream(folder / "script") << get("/first") << get("/bytes/300000", "Connection: close\r\n");
  for (const char* cipher : {"AES-128-GCM", "AES-256-GCM", "CHACHA20-POLY1305"}) {
    const std::string command = fmt::format(
        "gnutls-cli --logfile log --x509cafile {} --priority NORMAL:-VERS-ALL:+VERS-TLS1.2:-CIPHER-ALL:+{} "
        "-p {} 127.0.0.1 < script",
        authority_file, cipher, server->port());
    EXPECT_TRUE(output_of(command).ends_with(random_bytes(300'000))) << cipher;
  }
}

TEST_F(TlsTest, CurlAndGnuTlsReadIt) {
  start_tls();
  const std::string body = random_bytes(3'000'000);
  for (const char* flags : {"--http1.1", "--http1.1 --tls-max 1.2", "--http2", "--http2 --tls-max 1.2"}) {
    EXPECT_TRUE(output_of(fmt::format("curl -sSf --noproxy '*' --cacert {} {} {}", authority_file, flags,
                                      url("/bytes/3000000"))) == body)
        << flags;
  }
  std::ofstream(folder / "script") << get("/first") << "^rekey^\n"
                                   << get("/bytes/3000000", "Connection: close\r\n");
  for (const char* cipher : {"AES-128-GCM", "AES-256-GCM", "CHACHA20-POLY1305"}) {
    const std::string output = output_of(fmt::format(
        "gnutls-cli --logfile log --inline-commands --x509cafile {} --priority NORMAL:-CIPHER-ALL:+{} "
        "-p {} 127.0.0.1 < script",
        authority_file, cipher, server->port()));
    EXPECT_TRUE(output.ends_with(body)) << cipher;
    EXPECT_THAT(output_of("cat log"), testing::AllOf(HasSubstr("TLS1.3"), HasSubstr("Rekey was completed")));
  }
}

}  // namespace
}  // namespace tidewave::net
