// Recognises bytes whose SHA-256 this process has checked, several times faster than checking it again.
//
// It is a GMAC of the digest and the bytes, under a random key. Neither it nor the key ever leaves the
// process, so other bytes match it only by a chance of under 2^-100, even if somebody chose them. Safe on any
// thread. See journal/disk-reads.md.
#pragma once

#include <array>
#include <optional>

#include "base/digest.h"

namespace tidewave {

class Fingerprint {
 public:
  explicit Fingerprint(const VerifiedBody& body) : Fingerprint(body.bytes().view(), body.digest()) {}

  // As VerifiedBody::check(), if this is the fingerprint of a body with that digest. Otherwise it gives none.
  std::optional<VerifiedBody> check(const Bytes& bytes, const Digest& published) const;

 private:
  Fingerprint(std::string_view content, const Digest& digest);

  std::size_t size_;
  std::array<unsigned char, 16> tag_{};
};

}  // namespace tidewave
