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

std::optional<VerifiedBody> VerifiedBody::check(Bytes bytes, const Digest& published) {
  if (Digest::of(bytes) != published) return std::nullopt;
  return VerifiedBody(std::move(bytes), published);
}

}  // namespace tidewave
