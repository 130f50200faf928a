#include "net/tls/tls12_records.h"

#include <openssl/core_names.h>

#include <algorithm>

#include "net/tls/key_derivation.h"
#include "net/tls/openssl.h"

namespace tidewave::net {

class Tls12Records::Sealer final : public RecordSealer {
 public:
  Sealer(Key key, std::size_t sent_nonce_size) : key_(std::move(key)), sent_nonce_size_(sent_nonce_size) {}

  void seal(std::uint64_t sequence, Type type, std::span<const std::string_view> pieces,
            char* out) const override {
    const std::size_t size = size_of(pieces);
    const Aead::Nonce nonce = nonce_for(key_.iv, sequence);
    const auto covered = covered_by_tag(sequence, header_for(type, size));
    out = std::ranges::copy(header_for(type, sent_nonce_size_ + size + Aead::kTagSize), out).out;
    out = std::ranges::copy(std::span(nonce).last(sent_nonce_size_), out).out;
    key_.aead->seal(nonce, {covered.data(), covered.size()}, pieces, out);
  }

 private:
  Key key_;
  std::size_t sent_nonce_size_;
};

Tls12Records::Tls12Records(Cipher cipher, const Secrets& secrets, std::uint64_t records_per_key)
    : records_per_key_(records_per_key), sent_nonce_size_(cipher == Cipher::kChaCha20Poly1305 ? 0 : 8) {
  static EVP_KDF* const kdf = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_PRF, nullptr);
  const std::string seed =
      std::string("key expansion").append(secrets.server_random).append(secrets.client_random);
  const std::size_t key_size = Aead::key_size(cipher);
  const std::size_t iv_size = sizeof(Aead::Nonce) - sent_nonce_size_;
  std::array<char, 2 * (32 + sizeof(Aead::Nonce))> block{};
  derive(kdf, cipher, {octets(OSSL_KDF_PARAM_SECRET, secrets.master), octets(OSSL_KDF_PARAM_SEED, seed)},
         block);
  const std::string_view keys(block.data(), block.size());
  reading_.aead = Aead::make(cipher, keys.substr(0, key_size));
  Key writing{Aead::make(cipher, keys.substr(key_size, key_size))};
  keys.copy(reading_.iv.data(), iv_size, 2 * key_size);
  keys.copy(writing.iv.data(), iv_size, 2 * key_size + iv_size);
  sealer_ = std::make_shared<Sealer>(std::move(writing), sent_nonce_size_);
  OPENSSL_cleanse(block.data(), block.size());
}

// `header` has the size of the content.
std::array<char, 13> Tls12Records::covered_by_tag(std::uint64_t sequence, const Header& header) {
  std::array<char, 13> covered{};
  const Aead::Nonce number = nonce_for({}, sequence);
  std::ranges::copy(header, std::ranges::copy(std::span(number).last(sizeof sequence), covered.begin()).out);
  return covered;
}

TlsEngine::State Tls12Records::open_record(std::string_view header, std::string_view sealed, Buffer& plain,
                                           Buffer& wire) {
  if (sealed.size() < sent_nonce_size_ + Aead::kTagSize) return fail_with(Alert::kBadRecordMac, wire);
  const std::size_t size = sealed.size() - sent_nonce_size_ - Aead::kTagSize;
  Aead::Nonce nonce = nonce_for(reading_.iv, read_);
  sealed.copy(nonce.data() + nonce.size() - sent_nonce_size_, sent_nonce_size_);
  const Type type{header[0]};
  Header inner = header_for(type, size);
  header.copy(inner.data(), 3);  // The version is covered as it came.
  const auto covered = covered_by_tag(read_++, inner);
  char* out = plain.prepare(size);
  if (!reading_.aead->open(nonce, {covered.data(), covered.size()}, sealed.substr(sent_nonce_size_), out)) {
    return fail_with(Alert::kBadRecordMac, wire);
  }
  if (size > kRecordContentSize) return fail_with(Alert::kRecordOverflow, wire);
  return on_content(type, {out, size}, plain, wire);
}

// It can only be a request for a new handshake.
TlsEngine::State Tls12Records::on_handshake(std::string_view /*content*/, Buffer& wire) {
  write_alert(Level::kWarning, Alert::kNoRenegotiation, wire);
  return State::kOpen;
}

}  // namespace tidewave::net
