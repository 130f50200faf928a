#include "net/tls/tls.h"

#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <vector>

#include "base/read_ahead.h"
#include "net/tls/certificates.h"
#include "net/tls/client_records.h"
#include "net/tls/openssl.h"
#include "net/tls/pem.h"
#include "net/tls/provider.h"
#include "net/tls/tls_engine.h"
#include "net/tls/verified_chains.h"

namespace tidewave::net {
namespace {

using Context = std::shared_ptr<SSL_CTX>;

// AES-128 comes first because it is the cheapest to send. A client that puts ChaCha20 first still gets that.
constexpr const char* kTls13Ciphers =
    "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256";
constexpr const char* kTls12Ciphers = "ECDHE+AES128+AESGCM:ECDHE+AESGCM:ECDHE+CHACHA20";

Result<std::string> read_pem_text(const std::string& path) {
  return ReadAhead::read("pem " + path, [&]() -> Result<std::string> {
    constexpr int kLargestFile = 1 << 20;
    const Owned<BIO, BIO_free> file(BIO_new_file(path.c_str(), "r"));
    if (!file) return fail("{}", take_openssl_error());
    std::string text(kLargestFile, '\0');
    text.resize(std::max(BIO_read(file.get(), text.data(), kLargestFile), 0));
    return text;
  });
}

template <class Objects>
Result<Objects> read_pem_file(const std::string& path, Objects (*read)(const std::string&)) {
  return read_pem_text(path).and_then([&](const std::string& text) -> Result<Objects> {
    Objects objects = read(text);
    if (objects.empty()) return fail("{}", take_openssl_error());
    return objects;
  });
}

Result<> load_authorities(SSL_CTX* context, const std::string& path) {
  const auto authorities = read_pem_file(path, pem::read_certificates);
  if (!authorities)
    return fail("cannot read a PEM certificate from {}: {}", path, authorities.error().message);
  for (const pem::Certificate& authority : *authorities) {
    if (X509_STORE_add_cert(SSL_CTX_get_cert_store(context), authority.get()) != 1) throw std::bad_alloc();
  }
  ERR_clear_error();
  return {};
}

// OpenSSL keeps a chain for each type of key, and gives a client the first that it can use.
Result<> load_identity(SSL_CTX* context, const TlsFiles& files) {
  const auto chains = read_pem_file(files.certificate, pem::read_chains);
  if (!chains)
    return fail("cannot read a PEM certificate from {}: {}", files.certificate, chains.error().message);
  const auto lacks_key = [&](const std::string& why) {
    return fail("{} must hold the unencrypted PEM key of the certificate in {}: {}", files.key,
                files.certificate, why);
  };
  const auto keys = read_pem_file(files.key, pem::read_keys);
  if (!keys) return lacks_key(keys.error().message);
  for (const pem::Chain& chain : *chains) {
    X509* const own = chain.front().get();
    const auto key = std::ranges::find_if(
        *keys, [&](const pem::Key& one) { return X509_check_private_key(own, one.get()) == 1; });
    if (key == keys->end()) return lacks_key(take_openssl_error());
    ERR_clear_error();
    bool loaded = SSL_CTX_use_cert_and_key(context, own, key->get(), nullptr, 1) == 1;
    for (std::size_t i = 1; i < chain.size(); ++i)
      loaded = loaded && SSL_CTX_add1_chain_cert(context, chain[i].get()) == 1;
    if (!loaded) return fail("cannot use the certificate in {}: {}", files.certificate, take_openssl_error());
  }
  return {};
}

std::vector<const SSL_CIPHER*> ciphers_of(const SSL_CTX* context) {
  const auto* list = SSL_CTX_get_ciphers(context);
  std::vector<const SSL_CIPHER*> ciphers(std::max(sk_SSL_CIPHER_num(list), 0));
  for (int i = 0; i < std::ssize(ciphers); ++i) ciphers[i] = sk_SSL_CIPHER_value(list, i);
  return ciphers;
}

// Asks for our versions and ciphers, less any that the machine's OpenSSL configuration, with which a new
// context starts, leaves out.
Result<> narrow_policy(SSL_CTX* context) {
  const std::vector<const SSL_CIPHER*> allowed = ciphers_of(context);
  SSL_CTX_set_ciphersuites(context, kTls13Ciphers);
  SSL_CTX_set_cipher_list(context, kTls12Ciphers);
  std::string tls12;
  std::string tls13;
  for (const SSL_CIPHER* cipher : ciphers_of(context)) {
    if (std::ranges::count(allowed, cipher) == 0) continue;
    std::string& names = SSL_CIPHER_get_kx_nid(cipher) == NID_kx_any ? tls13 : tls12;
    names.append(names.empty() ? "" : ":").append(SSL_CIPHER_get_name(cipher));
  }
  if (tls12.empty() && tls13.empty()) {
    return fail("this machine's OpenSSL configuration allows none of the ciphers {}:{}", kTls13Ciphers,
                kTls12Ciphers);
  }
  SSL_CTX_set_ciphersuites(context, tls13.c_str());
  if (tls13.empty()) SSL_CTX_set_options(context, SSL_OP_NO_TLSv1_3);
  if (!tls12.empty()) SSL_CTX_set_cipher_list(context, tls12.c_str());
  const long oldest = tls12.empty() ? TLS1_3_VERSION : TLS1_2_VERSION;
  SSL_CTX_set_min_proto_version(context, std::max(oldest, SSL_CTX_get_min_proto_version(context)));
  return {};
}

// One key exchange in a finite field can cost a tenth of a second, and the client chooses the group. OpenSSL
// 3.0 cannot list a context's groups, so these are refused where it asks whether a group is allowed.
void refuse_finite_field_groups(SSL_CTX* context) {
  static const auto usual = SSL_CTX_get_security_callback(context);
  SSL_CTX_set_security_callback(context, [](const SSL* ssl, const SSL_CTX* asked, int question, int bits,
                                            int id, void* other, void* data) {
    const bool about_group = (question & SSL_SECOP_OTHER_TYPE) == SSL_SECOP_OTHER_CURVE;
    if (about_group && id >= NID_ffdhe2048 && id <= NID_ffdhe8192) return 0;
    return usual(ssl, asked, question, bits, id, other, data);
  });
}

// For the cluster's own certificates. None is issued ahead of time, so one that is not yet valid only shows
// that this machine's clock is behind.
int check_certificate(X509_STORE_CTX* store, void* given) {
  X509_STORE_CTX_set_verify_cb(store, [](int valid, X509_STORE_CTX* checked) {
    if (X509_STORE_CTX_get_error(checked) != X509_V_ERR_CERT_NOT_YET_VALID) return valid;
    X509_STORE_CTX_set_error(checked, X509_V_OK);
    return 1;
  });
  if (X509_verify_cert(store) != 1) return 0;
  const auto& files = *static_cast<const TlsFiles*>(given);
  X509* const certificate = X509_STORE_CTX_get0_cert(store);
  std::array<char, 256> name{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName, name.data(), name.size());
  const bool is_revoked = files.is_revoked(serial_of(certificate));
  if (!is_revoked && (files.refused_name.empty() || files.refused_name != name.data())) return 1;
  X509_STORE_CTX_set_error(store, is_revoked ? X509_V_ERR_CERT_REVOKED : X509_V_ERR_CERT_REJECTED);
  return 0;
}

// A handshake that is under way keeps its context alive through a reload, so the context owns the callback.
void check_revocation(SSL_CTX* context, const TlsFiles& files) {
  static const int kSlot = SSL_CTX_get_ex_new_index(
      0, nullptr, nullptr, nullptr,
      [](void*, void* check, CRYPTO_EX_DATA*, int, long, void*) { delete static_cast<TlsFiles*>(check); });
  auto check = std::make_unique<TlsFiles>(files);
  if (SSL_CTX_set_ex_data(context, kSlot, check.get()) != 1) throw std::bad_alloc();
  SSL_CTX_set_cert_verify_callback(context, check_certificate, check.release());
}

// OpenSSL decodes a certificate's extensions on first use, and tells other threads in a way that
// ThreadSanitizer cannot see. So that is done before any handshake.
void decode_extensions_of_authorities(SSL_CTX* context) {
  const auto* objects = X509_STORE_get0_objects(SSL_CTX_get_cert_store(context));
  for (int i = 0; i < sk_X509_OBJECT_num(objects); ++i) {
    if (X509* authority = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(objects, i)))
      X509_get_extension_flags(authority);
  }
}

Result<Context> make_context(const SSL_METHOD* method, const TlsFiles& files, bool needs_identity) {
  ERR_clear_error();
  Context context(SSL_CTX_new_ex(nullptr, provider_query(), method), SSL_CTX_free);
  if (!context) return fail("cannot start TLS: {}", take_openssl_error());
  if (const Result<> narrowed = narrow_policy(context.get()); !narrowed) return fail(narrowed.error());
  refuse_finite_field_groups(context.get());
  SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  if (files.is_revoked) check_revocation(context.get(), files);
  if (needs_identity) {
    if (const Result<> loaded = load_identity(context.get(), files); !loaded) return fail(loaded.error());
  }
  if (!files.authority.empty()) {
    if (const Result<> loaded = load_authorities(context.get(), files.authority); !loaded)
      return fail(loaded.error());
  }
  decode_extensions_of_authorities(context.get());
  return context;
}

// `ours` is in ALPN's wire form, best first.
int choose_protocol(SSL*, const unsigned char** chosen, unsigned char* chosen_size,
                    const unsigned char* theirs, unsigned their_size, void* ours) {
  const std::string_view list = static_cast<const char*>(ours);
  const int match = SSL_select_next_proto(const_cast<unsigned char**>(chosen), chosen_size,
                                          as_octets(list.data()), list.size(), theirs, their_size);
  return match == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_ALERT_FATAL;
}

Ssl make_ssl(SSL_CTX* context) {
  Ssl ssl(SSL_new(context));
  if (!ssl) throw std::bad_alloc();
  return ssl;
}

}  // namespace

void SslDeleter::operator()(SSL* ssl) const {
  SSL_free(ssl);
}

Result<std::shared_ptr<TlsServer>> TlsServer::load(const TlsServerOptions& options) {
  auto server = std::make_shared<TlsServer>();
  if (const Result<> loaded = server->reload(options); !loaded) return fail(loaded.error());
  return server;
}

Result<> TlsServer::reload(const TlsServerOptions& options) {
  Result<Context> made = make_context(TLS_server_method(), options.files, true);
  if (!made) return fail(made.error());
  SSL_CTX* context = made->get();
  SSL_CTX_set_options(context, SSL_OP_CIPHER_SERVER_PREFERENCE | SSL_OP_PRIORITIZE_CHACHA);

  // Resumption is by ticket alone. One from a port that asks for no certificate is no good on one that does.
  const bool mutual = !options.files.authority.empty();
  const std::string_view scope = mutual ? "tidewave mutual" : "tidewave";
  if (mutual) SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_session_id_context(context, as_octets(scope.data()), scope.size());
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // A resumed session would escape the check for a revoked certificate.
  const bool tickets = options.tickets && !options.files.is_revoked;
  if (!tickets) SSL_CTX_set_options(context, SSL_OP_NO_TICKET);
  SSL_CTX_set_num_tickets(context, tickets ? 1 : 0);
  ticket_keys_.attach(context);

  const char* protocols = options.http2 ? "\2h2\10http/1.1\10http/1.0" : "\10http/1.1\10http/1.0";
  SSL_CTX_set_alpn_select_cb(context, choose_protocol, const_cast<char*>(protocols));
  OpenSslEngine::prepare(context);

  records_per_key_ = options.records_per_key;
  const std::lock_guard lock(mutex_);
  context_ = std::move(*made);
  return {};
}

Ssl TlsServer::new_connection() const {
  std::unique_lock lock(mutex_);
  const Context context = context_;
  lock.unlock();
  Ssl ssl = make_ssl(context.get());
  SSL_set_accept_state(ssl.get());
  return ssl;
}

Result<std::shared_ptr<TlsClient>> TlsClient::load(const TlsFiles& files) {
  Result<Context> made = make_context(TLS_client_method(), files, !files.certificate.empty());
  if (!made) return fail(made.error());
  if (files.authority.empty()) SSL_CTX_set_default_verify_paths(made->get());
  SSL_CTX_set_verify(made->get(), SSL_VERIFY_PEER, nullptr);
  auto client = std::make_shared<TlsClient>();
  client->context_ = std::move(*made);
  return client;
}

Result<std::shared_ptr<TlsClient>> TlsClient::load_public(const std::string& authority) {
  return load({.authority = authority}).map([](std::shared_ptr<TlsClient> client) {
    SSL_CTX_set_default_verify_paths(client->context_.get());
    return client;
  });
}

void TlsClient::offer_browser_groups() {
  SSL_CTX_set1_groups_list(context_.get(), "X25519:P-256:P-384");
}

// OpenSSL 3.0 cannot list a context's groups, so this looks at the key that it makes for a first message.
std::optional<std::string> TlsClient::costly_key_exchange() const {
  const Ssl ssl = new_connection("localhost");
  SSL_set_bio(ssl.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_do_handshake(ssl.get());
  EVP_PKEY* made = nullptr;
  SSL_get_tmp_key(ssl.get(), &made);  // NOLINT(bugprone-multi-level-implicit-pointer-conversion)
  const Owned<EVP_PKEY, EVP_PKEY_free> key(made);
  std::array<char, 64> name{};
  const bool is_costly = key && EVP_PKEY_is_a(made, "EC") == 1 && EVP_PKEY_get_bits(made) > 256 &&
                         EVP_PKEY_get_group_name(made, name.data(), name.size(), nullptr) == 1;
  ERR_clear_error();
  return is_costly ? std::optional<std::string>(name.data()) : std::nullopt;
}

void TlsClient::offer_http2() {
  constexpr std::string_view kProtocols = "\2h2";
  SSL_CTX_set_alpn_protos(context_.get(), as_octets(kProtocols.data()), kProtocols.size());
}

void TlsClient::use_own_records() {
  ClientRecords::prepare(context_.get());
}

void TlsClient::verify_each_chain_once() {
  remember_verified_chains(context_.get());
}

Ssl TlsClient::new_connection(const std::string& host) const {
  Ssl ssl = make_ssl(context_.get());
  SSL_set_connect_state(ssl.get());
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(ssl.get()), host.c_str()) != 1) {
    SSL_set1_host(ssl.get(), host.c_str());
    SSL_set_tlsext_host_name(ssl.get(), host.c_str());
  }
  return ssl;
}

}  // namespace tidewave::net
