#include "net/tls_records.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/params.h>

#include <cassert>
#include <stdexcept>

#include "net/openssl.h"

namespace tidewave::net {
namespace {

using namespace std::string_view_literals;

constexpr std::size_t kHeaderSize = 5;
constexpr std::size_t kLargestSealed = kRecordContentSize + 256;
// A KeyUpdate is this and one byte, which says whether the other side must follow.
constexpr std::string_view kKeyUpdateHead = "\x18\0\0\1"sv;
// Key updates and empty records cost us work, and bring no request any nearer.
constexpr int kMostRecordsWithoutData = 32;

}  // namespace

TrafficKeys::TrafficKeys(Cipher cipher, std::string_view secret, std::uint64_t sequence)
    : sequence_(sequence), cipher_(cipher), secret_size_(secret.size()) {
  assert(secret.size() <= secret_.size());
  secret.copy(secret_.data(), secret_.size());
  derive_key();
}

TrafficKeys::~TrafficKeys() {
  OPENSSL_cleanse(secret_.data(), secret_.size());
}

Aead::Nonce TrafficKeys::take_nonce() {
  Aead::Nonce nonce = iv_;
  for (std::size_t i = 0; i < sizeof sequence_; ++i) {
    nonce[nonce.size() - 1 - i] ^= static_cast<char>(sequence_ >> (8 * i));
  }
  ++sequence_;
  return nonce;
}

void TrafficKeys::update() {
  decltype(secret_) next{};
  expand("traffic upd", std::span(next).first(secret_size_));
  secret_ = next;
  OPENSSL_cleanse(next.data(), next.size());
  sequence_ = 0;
  derive_key();
}

void TrafficKeys::derive_key() {
  std::array<char, 32> key{};
  const std::size_t size = Aead::key_size(cipher_);
  expand("key", std::span(key).first(size));
  expand("iv", iv_);
  aead_ = Aead::make(cipher_, {key.data(), size});
  OPENSSL_cleanse(key.data(), key.size());
}

// HKDF-Expand-Label, with no context.
void TrafficKeys::expand(std::string_view label, std::span<char> out) const {
  static EVP_KDF* const kdf = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  const auto octets = [](const char* name, std::string_view value) {
    return OSSL_PARAM_construct_octet_string(name, const_cast<char*>(value.data()), value.size());
  };
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  const char* digest = cipher_ == Cipher::kAes256Gcm ? "SHA384" : "SHA256";
  const std::array parameters{
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, const_cast<char*>(digest), 0),
      octets(OSSL_KDF_PARAM_KEY, {secret_.data(), secret_size_}),
      octets(OSSL_KDF_PARAM_PREFIX, "tls13 "),
      octets(OSSL_KDF_PARAM_LABEL, label),
      OSSL_PARAM_construct_end()};
  const Owned<EVP_KDF_CTX, EVP_KDF_CTX_free> context(EVP_KDF_CTX_new(kdf));
  if (EVP_KDF_derive(context.get(), as_octets(out.data()), out.size(), parameters.data()) != 1) {
    throw std::logic_error("cannot derive a TLS key: " + take_openssl_error());
  }
}

TlsEngine::State Tls13Records::open(std::string_view& input, Buffer& plain, Buffer& wire) {
  State state = State::kOpen;
  while (state == State::kOpen && input.size() >= kHeaderSize) {
    const std::size_t size = as_octets(input.data())[3] << 8 | as_octets(input.data())[4];
    if (Type{input[0]} != Type::kData) return fail_with(Alert::kUnexpectedMessage, wire);
    if (size > kLargestSealed) return fail_with(Alert::kRecordOverflow, wire);
    if (input.size() < kHeaderSize + size) break;
    state = open_record(input.substr(0, kHeaderSize), input.substr(kHeaderSize, size), plain, wire);
    input.remove_prefix(kHeaderSize + size);
  }
  return state;
}

TlsEngine::State Tls13Records::open_record(std::string_view header, std::string_view sealed, Buffer& plain,
                                           Buffer& wire) {
  if (sealed.size() <= Aead::kTagSize) return fail_with(Alert::kBadRecordMac, wire);
  const std::size_t size = sealed.size() - Aead::kTagSize;
  char* out = plain.prepare(size);
  if (!reading_.aead().open(reading_.take_nonce(), header, sealed, out)) {
    return fail_with(Alert::kBadRecordMac, wire);
  }
  if (size > kRecordContentSize + 1) return fail_with(Alert::kRecordOverflow, wire);

  // The content, its type, and zeros.
  const std::size_t type_at = std::string_view(out, size).find_last_not_of('\0');
  if (type_at == std::string_view::npos) return fail_with(Alert::kUnexpectedMessage, wire);
  const std::string_view content(out, type_at);
  const Type type{out[type_at]};
  records_without_data_ = type == Type::kData && !content.empty() ? 0 : records_without_data_ + 1;
  if (records_without_data_ > kMostRecordsWithoutData) return fail_with(Alert::kUnexpectedMessage, wire);

  if (type == Type::kHandshake && !content.empty()) return on_handshake(content, wire);
  if (!key_update_.empty()) return fail_with(Alert::kUnexpectedMessage, wire);
  if (type == Type::kAlert && !content.empty()) return on_alert(content, wire);
  if (type != Type::kData) return fail_with(Alert::kUnexpectedMessage, wire);
  plain.commit(content.size());
  return State::kOpen;
}

TlsEngine::State Tls13Records::on_alert(std::string_view content, Buffer& wire) {
  if (content.size() != 2) return fail_with(Alert::kDecodeError, wire);
  const Alert alert{content[1]};
  if (alert == Alert::kUserCanceled) return State::kOpen;
  return alert == Alert::kCloseNotify ? State::kInputClosed : State::kFailed;
}

// KeyUpdate is the only handshake message that a client may still send, and it must end its record.
TlsEngine::State Tls13Records::on_handshake(std::string_view content, Buffer& wire) {
  key_update_ += content;
  const std::string_view head = std::string_view(key_update_).substr(0, kKeyUpdateHead.size());
  if (head[0] != kKeyUpdateHead[0]) return fail_with(Alert::kUnexpectedMessage, wire);
  if (!kKeyUpdateHead.starts_with(head)) return fail_with(Alert::kDecodeError, wire);
  if (key_update_.size() <= kKeyUpdateHead.size()) return State::kOpen;
  if (key_update_.size() > kKeyUpdateHead.size() + 1) return fail_with(Alert::kUnexpectedMessage, wire);
  const char requested = key_update_.back();
  if (requested != 0 && requested != 1) return fail_with(Alert::kIllegalParameter, wire);
  key_update_.clear();
  reading_.update();
  owes_key_update_ |= requested == 1;
  return State::kOpen;
}

TlsEngine::State Tls13Records::fail_with(Alert alert, Buffer& wire) {
  constexpr char kFatal = 2;
  write_control(Type::kAlert, std::string{kFatal, static_cast<char>(alert)}, wire);
  return State::kFailed;
}

void Tls13Records::close(Buffer& wire) {
  constexpr char kWarning = 1;
  write_control(Type::kAlert, std::string{kWarning, static_cast<char>(Alert::kCloseNotify)}, wire);
}

bool Tls13Records::seal(SendQueue& plain, Buffer& wire) {
  if (std::exchange(owes_key_update_, false) || writing_.sequence() >= kRecordsPerKey) {
    write_control(Type::kHandshake, std::string(kKeyUpdateHead) + '\0', wire);
    writing_.update();
  }
  static constexpr char kDataType = static_cast<char>(Type::kData);
  std::array<std::string_view, 8> pieces;
  const std::size_t count = plain.peek(std::span(pieces).first(pieces.size() - 1), kRecordContentSize).size();
  pieces[count] = {&kDataType, 1};
  const std::size_t before = wire.size();
  write_record(std::span(pieces).first(count + 1), wire);
  plain.consume(wire.size() - before - kHeaderSize - 1 - Aead::kTagSize);
  return true;
}

void Tls13Records::write_control(Type type, std::string_view content, Buffer& wire) {
  const char last = static_cast<char>(type);
  write_record(std::array{content, std::string_view(&last, 1)}, wire);
}

void Tls13Records::write_record(std::span<const std::string_view> pieces, Buffer& wire) {
  std::size_t size = Aead::kTagSize;
  for (const std::string_view piece : pieces) size += piece.size();
  const std::array<char, kHeaderSize> header{static_cast<char>(Type::kData), 3, 3,
                                             static_cast<char>(size >> 8), static_cast<char>(size)};
  char* out = wire.prepare(kHeaderSize + size);
  std::memcpy(out, header.data(), kHeaderSize);
  writing_.aead().seal(writing_.take_nonce(), {header.data(), kHeaderSize}, pieces, out + kHeaderSize);
  wire.commit(kHeaderSize + size);
}

}  // namespace tidewave::net
