#include "net/tls/client_records.h"

#include <openssl/ssl.h>
#include <sys/socket.h>

#include "base/text.h"
#include "net/tls/tls13_records.h"

namespace tidewave::net {
namespace {

constexpr std::size_t kClientBatch = 64 << 10;

// The traffic secrets of one connection, and how many records each has protected.
struct NotedKeys {
  struct Direction {
    std::string secret;
    std::uint64_t records = 0;
  };
  Direction reading;
  Direction writing;
  bool have_changed = false;

  ~NotedKeys() {
    for (std::string* secret : {&reading.secret, &writing.secret})
      OPENSSL_cleanse(secret->data(), secret->size());
  }
};

int slot_of_noted_keys() {
  static const int kSlot = SSL_get_ex_new_index(
      0, nullptr, nullptr, nullptr,
      [](void*, void* keys, CRYPTO_EX_DATA*, int, long, void*) { delete static_cast<NotedKeys*>(keys); });
  return kSlot;
}

NotedKeys* noted_keys_of(const SSL* ssl) {
  return static_cast<NotedKeys*>(SSL_get_ex_data(ssl, slot_of_noted_keys()));
}

// OpenSSL logs each secret as it puts it to use. A line is: label, client random, secret.
void note_secret(const SSL* ssl, const char* line) {
  std::string_view rest = line;
  const std::string_view label = take_until(rest, ' ');
  take_until(rest, ' ');
  const bool is_ours = label == "CLIENT_TRAFFIC_SECRET_0";
  if (!is_ours && label != "SERVER_TRAFFIC_SECRET_0") return;
  if (noted_keys_of(ssl) == nullptr)
    SSL_set_ex_data(const_cast<SSL*>(ssl), slot_of_noted_keys(), new NotedKeys);
  NotedKeys* keys = noted_keys_of(ssl);
  if (keys == nullptr) return;
  NotedKeys::Direction& direction = is_ours ? keys->writing : keys->reading;
  direction.secret = from_hex(rest).value_or("");
  direction.records = 0;
}

void note_message(int sent, int /*version*/, int type, const void* bytes, std::size_t size, SSL* ssl,
                  void* /*data*/) {
  NotedKeys* keys = noted_keys_of(ssl);
  if (keys == nullptr) return;
  if (type == SSL3_RT_HEADER) ++(sent == 1 ? keys->writing : keys->reading).records;
  keys->have_changed |=
      type == SSL3_RT_HANDSHAKE && size > 0 && *static_cast<const char*>(bytes) == SSL3_MT_KEY_UPDATE;
}

}  // namespace

ClientTransfer ClientTransfer::of_call(long result) {
  if (result >= 0) return {.bytes = static_cast<std::size_t>(result)};
  if (errno == EAGAIN || errno == EINTR) return {};
  return {.error = std::generic_category().message(errno)};
}

void ClientRecords::prepare(SSL_CTX* context) {
  SSL_CTX_set_keylog_callback(context, note_secret);
  SSL_CTX_set_msg_callback(context, note_message);
}

bool ClientRecords::is_prepared(const SSL* ssl) {
  return SSL_CTX_get_keylog_callback(SSL_get_SSL_CTX(ssl)) == note_secret;
}

std::unique_ptr<ClientRecords> ClientRecords::take_over(SSL* ssl) {
  const NotedKeys* keys = noted_keys_of(ssl);
  if (keys == nullptr || keys->have_changed || SSL_has_pending(ssl) == 1) return nullptr;
  const std::optional<Cipher> cipher = cipher_of(ssl);
  if (!cipher || keys->reading.secret.empty() || keys->writing.secret.empty()) return nullptr;
  return std::make_unique<ClientRecords>(
      SSL_get_fd(ssl),
      std::make_unique<Tls13Records>(TrafficKeys(*cipher, keys->reading.secret, keys->reading.records),
                                     TrafficKeys(*cipher, keys->writing.secret, keys->writing.records),
                                     TlsServerOptions().records_per_key));
}

ClientTransfer ClientRecords::read(std::span<char> into) {
  if (!unread_.empty()) {
    const std::size_t size = unread_.view().copy(into.data(), into.size());
    unread_.consume(size);
    return {.bytes = size};
  }
  if (state_ == TlsEngine::State::kInputClosed) return ClientTransfer::closed_by_server();
  if (state_ == TlsEngine::State::kFailed)
    return {.error = "TLS: the server sent an alert, or a record that is not valid"};

  thread_local Buffer raw;
  thread_local Buffer plain;
  raw.clear();
  plain.clear();
  raw.append(partial_.view());
  const ssize_t result = recv(socket_, raw.prepare(kClientBatch), kClientBatch, 0);
  if (result == 0) return {.error = "TLS: the connection ended without close_notify"};
  if (result < 0) return ClientTransfer::of_call(result);
  raw.commit(result);
  std::string_view input = raw.view();
  Buffer alert;  // The connection is closed without it.
  state_ = records_->open(input, plain, alert);
  partial_.consume(partial_.size());
  partial_.append(input);
  if (plain.empty() && state_ != TlsEngine::State::kOpen) return read(into);
  const std::size_t size = plain.view().copy(into.data(), into.size());
  unread_.append(plain.view().substr(size));
  return {.bytes = size};
}

ClientTransfer ClientRecords::write(std::string_view first, std::string_view second) {
  if (state_ == TlsEngine::State::kFailed) return {.error = "TLS: the connection has failed"};
  thread_local Buffer wire;
  wire.clear();
  const bool resumes = !unsent_.empty();
  if (!resumes) {
    SendQueue plain;
    for (const std::string_view piece : {first, second})
      plain.push(Bytes(nullptr, piece.substr(0, kClientBatch - plain.size())));
    sealed_ = plain.size();
    while (!plain.empty()) {
      if (!records_->seal(plain, wire)) return {.error = "TLS: the key is used up"};
    }
  }
  const std::string_view batch = resumes ? unsent_.view() : wire.view();
  const ClientTransfer sent =
      ClientTransfer::of_call(send(socket_, batch.data(), batch.size(), MSG_NOSIGNAL));
  resumes ? unsent_.consume(sent.bytes) : unsent_.append(batch.substr(sent.bytes));
  return {.bytes = unsent_.empty() ? sealed_ : 0, .error = sent.error};
}

}  // namespace tidewave::net
