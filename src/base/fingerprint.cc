#include "base/fingerprint.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

#include <memory>
#include <stdexcept>

#include "base/body_buffer.h"

namespace tidewave {
namespace {

using Gmac = std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)>;

void check_gmac(bool has_worked) {
  if (!has_worked) throw std::runtime_error("OpenSSL cannot compute a GMAC");
}

// One nonce serves all, as no tag is ever shown.
Gmac begin_gmac() {
  static EVP_MAC* const algorithm = EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_GMAC, nullptr);
  static const auto key = [] {
    std::array<unsigned char, 16> random{};
    check_gmac(algorithm != nullptr && RAND_priv_bytes(random.data(), random.size()) == 1);
    return random;
  }();
  std::array<unsigned char, 12> nonce{};
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_CIPHER, const_cast<char*>("AES-128-GCM"), 0),
      OSSL_PARAM_construct_octet_string(OSSL_MAC_PARAM_IV, nonce.data(), nonce.size()),
      OSSL_PARAM_construct_end()};
  Gmac gmac(EVP_MAC_CTX_new(algorithm), EVP_MAC_CTX_free);
  check_gmac(gmac && EVP_MAC_init(gmac.get(), key.data(), key.size(), parameters.data()) == 1);
  return gmac;
}

}  // namespace

Fingerprint::Fingerprint(std::string_view content, const Digest& digest) : size_(content.size()) {
  const Gmac gmac = begin_gmac();
  for (const std::string_view piece : {digest.view(), content})
    check_gmac(
        EVP_MAC_update(gmac.get(), reinterpret_cast<const unsigned char*>(piece.data()), piece.size()) == 1);
  std::size_t size = 0;
  check_gmac(EVP_MAC_final(gmac.get(), tag_.data(), &size, tag_.size()) == 1);
}

std::optional<VerifiedBody> Fingerprint::check(const Bytes& bytes, const Digest& published) const {
  if (bytes.size() != size_) return std::nullopt;
  const Fingerprint found(bytes.view(), published);
  if (CRYPTO_memcmp(found.tag_.data(), tag_.data(), tag_.size()) != 0) return std::nullopt;
  return VerifiedBody::check(BodyBuffer::with_digest(bytes, published), published);
}

}  // namespace tidewave
