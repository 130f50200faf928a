#include "base/digest.h"

#include <openssl/evp.h>
#include <openssl/rand.h>

#include <boost/endian/conversion.hpp>
#include <memory>
#include <stdexcept>

#include "base/text.h"

namespace tidewave {

Digest Digest::of(std::string_view content) {
  // Fetched once: looking the algorithm up costs more than hashing a timeline entry.
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  Digest digest;
  EVP_Digest(content.data(), content.size(), digest.bytes.data(), nullptr, algorithm, nullptr);
  return digest;
}

Digest Digest::of(const Bytes& content) {
  const Digest* known = content.known_digest();
  return known != nullptr ? *known : of(content.view());
}

std::optional<Digest> Digest::from_hex(std::string_view hex) {
  Digest digest;
  const auto raw = tidewave::from_hex(hex);
  if (!raw || raw->size() != digest.bytes.size()) return std::nullopt;
  std::memcpy(digest.bytes.data(), raw->data(), raw->size());
  return digest;
}

std::string Digest::hex() const {
  return to_hex(view());
}

std::uint64_t Digest::prefix() const {
  return boost::endian::load_big_u64(bytes.data());
}

std::string seal(std::string content) {
  content += Digest::of(content).view();
  return content;
}

std::optional<std::string_view> unseal(std::string_view sealed) {
  if (sealed.size() < sizeof(Digest)) return std::nullopt;
  const std::string_view content = sealed.substr(0, sealed.size() - sizeof(Digest));
  return sealed.ends_with(Digest::of(content).view()) ? std::optional(content) : std::nullopt;
}

// GMAC under a key of this process's. One nonce serves all, as no tag is ever shown.
VerifiedBody::Fingerprint VerifiedBody::fingerprint() const {
  static const EVP_CIPHER* const cipher = EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr);
  static const auto key = [] {
    std::array<unsigned char, 16> made{};
    if (RAND_priv_bytes(made.data(), made.size()) != 1)
      throw std::runtime_error("the system has no random numbers");
    return made;
  }();
  constexpr std::array<unsigned char, 12> kNonce{};
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(EVP_CIPHER_CTX_new(),
                                                                                EVP_CIPHER_CTX_free);
  int size = 0;
  const auto cover = [&](std::string_view text) {
    return EVP_EncryptUpdate(context.get(), nullptr, &size,
                             reinterpret_cast<const unsigned char*>(text.data()),
                             static_cast<int>(text.size())) == 1;
  };
  Fingerprint tag{};
  if (!context || EVP_EncryptInit_ex2(context.get(), cipher, key.data(), kNonce.data(), nullptr) != 1 ||
      !cover(digest_.view()) || (!bytes_.empty() && !cover(bytes_.view())) ||
      EVP_EncryptFinal_ex(context.get(), nullptr, &size) != 1 ||
      EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, tag.size(), tag.data()) != 1)
    throw std::runtime_error("OpenSSL cannot compute a GMAC");
  return tag;
}

std::optional<VerifiedBody> VerifiedBody::check_again(Bytes bytes, const Digest& published,
                                                      Fingerprint earlier) {
  VerifiedBody body(std::move(bytes), published);
  if (body.fingerprint() != earlier) return std::nullopt;
  return body;
}

std::optional<VerifiedBody> VerifiedBody::check(Bytes bytes, const Digest& published) {
  if (Digest::of(bytes) != published) return std::nullopt;
  return VerifiedBody(std::move(bytes), published);
}

}  // namespace tidewave
