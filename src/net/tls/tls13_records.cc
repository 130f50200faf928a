#include "net/tls/tls13_records.h"

#include <openssl/crypto.h>

#include <algorithm>
#include <cassert>

#include "net/tls/key_schedule.h"

namespace tidewave::net {
namespace {

using namespace std::string_view_literals;

// A KeyUpdate is this and one byte, which says whether the other side must follow.
constexpr std::string_view kKeyUpdateHead = "\x18\0\0\1"sv;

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

void TrafficKeys::expand(std::string_view label, std::span<char> out) const {
  expand_label(cipher_, {secret_.data(), secret_size_}, label, out);
}

TlsEngine::State Tls13Records::open_record(std::string_view header, std::string_view sealed, Buffer& plain,
                                           Buffer& wire) {
  if (Type{header[0]} != Type::kData) return fail_with(Alert::kUnexpectedMessage, wire);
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
  const Type type{out[type_at]};
  if (type != Type::kHandshake && !key_update_.empty()) return fail_with(Alert::kUnexpectedMessage, wire);
  return on_content(type, {out, type_at}, plain, wire);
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

bool Tls13Records::prepare_to_write(Buffer& wire) {
  if (std::exchange(owes_key_update_, false) || writing_.sequence() >= records_per_key_) {
    write_record(Type::kHandshake, std::array{kKeyUpdateHead, "\0"sv}, wire);
    writing_.update();
    sealer_.reset();
  }
  return true;
}

class Tls13Records::Sealer final : public RecordSealer {
 public:
  explicit Sealer(const TrafficKeys& keys) : aead_(keys.share_aead()), iv_(keys.iv()) {}

  void seal(std::uint64_t sequence, Type type, std::span<const std::string_view> pieces,
            char* out) const override {
    const char last = static_cast<char>(type);
    std::array<std::string_view, kMostPieces + 1> inner;
    *std::ranges::copy(pieces, inner.begin()).out = {&last, 1};
    const Header header = header_for(Type::kData, size_of(pieces) + 1 + Aead::kTagSize);
    aead_->seal(nonce_for(iv_, sequence), {header.data(), kHeaderSize},
                std::span(inner).first(pieces.size() + 1), std::ranges::copy(header, out).out);
  }

 private:
  std::shared_ptr<Aead> aead_;
  Aead::Nonce iv_;
};

RecordLayer::Reserved Tls13Records::next_record() {
  if (!sealer_) sealer_ = std::make_shared<Sealer>(writing_);
  return {sealer_, writing_.take_sequence()};
}

}  // namespace tidewave::net
