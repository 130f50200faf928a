#include "net/tls/tls_engine.h"

#include <openssl/ssl.h>

#include <array>

#include "net/tls/key_schedule.h"
#include "net/tls/openssl.h"
#include "net/tls/openssl_memory.h"
#include "net/tls/tls12_records.h"
#include "net/tls/tls13_records.h"

namespace tidewave::net {
namespace {

// It stands in this file, which every program with a TLS server links.
[[gnu::constructor(101)]] void prepare_openssl() {
  wipe_what_openssl_frees();
}

OpenSslEngine& engine_of(const SSL* ssl) {
  return *static_cast<OpenSslEngine*>(SSL_get_app_data(ssl));
}

OpenSslEngine& engine_of(BIO* bio) {
  return *static_cast<OpenSslEngine*>(BIO_get_data(bio));
}

std::unique_ptr<TlsEngine> tls12_records(const SSL* ssl, Cipher cipher, std::uint64_t records_per_key) {
  std::array<char, SSL3_MASTER_SECRET_SIZE> master{};
  std::array<char, SSL3_RANDOM_SIZE> ours{};
  std::array<char, SSL3_RANDOM_SIZE> theirs{};
  SSL_SESSION_get_master_key(SSL_get_session(ssl), as_octets(master.data()), master.size());
  SSL_get_server_random(ssl, as_octets(ours.data()), ours.size());
  SSL_get_client_random(ssl, as_octets(theirs.data()), theirs.size());
  auto records = std::make_unique<Tls12Records>(
      cipher,
      Tls12Records::Secrets{
          {master.data(), master.size()}, {ours.data(), ours.size()}, {theirs.data(), theirs.size()}},
      records_per_key);
  OPENSSL_cleanse(master.data(), master.size());
  return records;
}

}  // namespace

std::optional<Cipher> cipher_of(const SSL* ssl) {
  switch (SSL_CIPHER_get_cipher_nid(SSL_get_current_cipher(ssl))) {
    case NID_aes_128_gcm:
      return Cipher::kAes128Gcm;
    case NID_aes_256_gcm:
      return Cipher::kAes256Gcm;
    case NID_chacha20_poly1305:
      return Cipher::kChaCha20Poly1305;
    default:
      return std::nullopt;
  }
}

void OpenSslEngine::prepare(SSL_CTX* context) {
  // Tickets are sent under the server's traffic secret, so its sequence does not start at zero for us.
  SSL_CTX_set_msg_callback(context, [](int sent, int, int type, const void*, std::size_t, SSL* ssl, void*) {
    if (sent == 1 && type == SSL3_RT_HEADER) ++engine_of(ssl).records_under_server_secret_;
  });
}

void OpenSslEngine::on_secret(std::string_view label, std::string_view secret) {
  if (label == "c ap traffic") {
    client_secret_ = secret;
  } else if (label == "s ap traffic") {
    server_secret_ = secret;
    records_under_server_secret_ = 0;
  }
}

const BIO_METHOD* OpenSslEngine::buffer_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "tidewave buffers");
    BIO_meth_set_read(made, [](BIO* bio, char* out, int size) {
      std::string_view& input = engine_of(bio).input_;
      BIO_clear_retry_flags(bio);
      if (input.empty()) {
        BIO_set_retry_read(bio);
        return -1;
      }
      const std::size_t copied = input.copy(out, size);
      input.remove_prefix(copied);
      return static_cast<int>(copied);
    });
    BIO_meth_set_write(made, [](BIO* bio, const char* bytes, int size) {
      engine_of(bio).wire_->append({bytes, static_cast<std::size_t>(size)});
      return size;
    });
    BIO_meth_set_ctrl(made,
                      [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return made;
  }();
  return method;
}

OpenSslEngine::OpenSslEngine(Ssl ssl) : ssl_(std::move(ssl)) {
  BIO* bio = BIO_new(buffer_method());
  if (bio == nullptr) throw std::bad_alloc();
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  SSL_set_app_data(ssl_.get(), this);
}

OpenSslEngine::~OpenSslEngine() {
  OPENSSL_cleanse(client_secret_.data(), client_secret_.size());
  OPENSSL_cleanse(server_secret_.data(), server_secret_.size());
}

TlsEngine::State OpenSslEngine::open(std::string_view& input, Buffer& plain, Buffer& wire) {
  input_ = input;
  wire_ = &wire;
  ERR_clear_error();
  int status = 0;
  if (established_) {
    while ((status = SSL_read(ssl_.get(), plain.prepare(kRecordContentSize), kRecordContentSize)) > 0) {
      plain.commit(status);
    }
  } else {
    handshake_input_ += input.size();
    const SecretListener listener([this](auto label, auto secret) { on_secret(label, secret); });
    status = SSL_do_handshake(ssl_.get());
    established_ = status == 1;
  }
  input = std::exchange(input_, {});
  return state_after(status);
}

TlsEngine::State OpenSslEngine::state_after(int status) {
  const int error = SSL_get_error(ssl_.get(), status);
  if (error == SSL_ERROR_NONE || error == SSL_ERROR_WANT_READ) return State::kOpen;
  ERR_clear_error();
  return error == SSL_ERROR_ZERO_RETURN ? State::kInputClosed : State::kFailed;
}

bool OpenSslEngine::seal(SendQueue& plain, Buffer& wire) {
  std::array<std::string_view, 8> places;
  const auto pieces = plain.peek(places, kRecordContentSize);
  std::string_view content = pieces.front();
  if (pieces.size() > 1) {
    thread_local Buffer joined;
    joined.clear();
    for (const std::string_view piece : pieces) joined.append(piece);
    content = joined.view();
  }
  wire_ = &wire;
  const int status = SSL_write(ssl_.get(), content.data(), static_cast<int>(content.size()));
  if (status > 0) {
    plain.consume(status);
  } else {
    ERR_clear_error();
  }
  return status > 0;
}

void OpenSslEngine::close(Buffer& wire) {
  wire_ = &wire;
  SSL_shutdown(ssl_.get());
  ERR_clear_error();
}

// OpenSSL keeps the handshake's messages, and a copy for its transcript.
std::size_t OpenSslEngine::memory() const {
  return established_ ? 24 << 10 : (48 << 10) + 2 * handshake_input_;
}

bool OpenSslEngine::resumed() const {
  return SSL_session_reused(ssl_.get()) == 1;
}

bool OpenSslEngine::chose_http2() const {
  const unsigned char* name = nullptr;
  unsigned size = 0;
  SSL_get0_alpn_selected(ssl_.get(), &name, &size);
  return std::string_view(reinterpret_cast<const char*>(name), size) == "h2";
}

std::unique_ptr<TlsEngine> OpenSslEngine::hand_over(std::uint64_t records_per_key) {
  const std::optional<Cipher> cipher = cipher_of(ssl_.get());
  const std::uint8_t fragment_code = SSL_SESSION_get_max_fragment_length(SSL_get_session(ssl_.get()));
  const bool small_records =
      fragment_code >= TLSEXT_max_fragment_length_512 && fragment_code <= TLSEXT_max_fragment_length_4096;
  if (!cipher || small_records) return nullptr;
  if (SSL_version(ssl_.get()) == TLS1_2_VERSION) return tls12_records(ssl_.get(), *cipher, records_per_key);
  if (client_secret_.empty() || server_secret_.empty()) return nullptr;
  return std::make_unique<Tls13Records>(TrafficKeys(*cipher, client_secret_, 0),
                                        TrafficKeys(*cipher, server_secret_, records_under_server_secret_),
                                        records_per_key);
}

}  // namespace tidewave::net
