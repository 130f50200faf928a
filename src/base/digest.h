// SHA-256, which identifies every stored object.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/tags.h"

namespace tidewave {

struct Digest {
  std::array<unsigned char, 32> bytes{};

  static Digest of(std::string_view content);
  // Reads the content only if it does not come with its digest.
  static Digest of(const Bytes& content);
  static std::optional<Digest> from_hex(std::string_view hex);

  std::string_view view() const { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }
  std::string hex() const;
  // The first eight bytes, big-endian: the number whose hex digits begin hex().
  std::uint64_t prefix() const;

  auto operator<=>(const Digest&) const = default;

  TIDEWAVE_TAGS(Digest, (1, bytes));
};

// `content` followed by its SHA-256, and the way back, which gives nothing if the two do not match.
std::string seal(std::string content);
std::optional<std::string_view> unseal(std::string_view sealed);

// Bytes known to have a given checksum. Only the check can make one, and only these are cached or sent.
class VerifiedBody {
 public:
  static std::optional<VerifiedBody> check(Bytes bytes, const Digest& published);
  // For ingest alone, where the checksum is first fixed.
  static VerifiedBody at_ingest(const Bytes& bytes) { return {bytes, Digest::of(bytes)}; }

  const Bytes& bytes() const { return bytes_; }
  const Digest& digest() const { return digest_; }
  VerifiedBody for_sending() const { return {bytes_.for_sending(), digest_}; }
  VerifiedBody keeping(std::shared_ptr<const void> companion) const {
    return {bytes_.keeping(std::move(companion)), digest_};
  }

 private:
  VerifiedBody(Bytes bytes, const Digest& digest) : bytes_(std::move(bytes)), digest_(digest) {}

  Bytes bytes_;
  Digest digest_;
};

}  // namespace tidewave

template <>
struct std::hash<tidewave::Digest> {
  std::size_t operator()(const tidewave::Digest& digest) const { return digest.prefix(); }
};
