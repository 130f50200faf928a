#include "base/digest.h"

#include <openssl/evp.h>

#include <boost/endian/conversion.hpp>

#include "base/text.h"

namespace tidewave {

Digest Digest::of(std::string_view content) {
  // Fetched once: looking the algorithm up costs more than hashing a timeline entry.
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  Digest digest;
  EVP_Digest(content.data(), content.size(), digest.bytes.data(), nullptr, algorithm, nullptr);
  return digest;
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

std::optional<VerifiedBody> VerifiedBody::check(Bytes bytes, const Digest& published) {
  if (Digest::of(bytes.view()) != published) return std::nullopt;
  return VerifiedBody(std::move(bytes), published);
}

}  // namespace tidewave
