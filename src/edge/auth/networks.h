// Checksums of an address that stand for one subscriber, and for the network that a session is bound to.
#pragma once

#include <xxhash.h>

#include "base/subscriber.h"

namespace tidewave::edge {

inline std::uint64_t hash_of_prefix(const IpAddress& address, int v4_bits, std::uint64_t seed) {
  const IpAddress prefix = subscriber_prefix(address, v4_bits);
  return XXH64(prefix.bytes.data(), prefix.bytes.size(), seed);
}

inline std::uint64_t subscriber_of(const IpAddress& address) {
  return hash_of_prefix(address, 32, 0);
}

// A carrier's NAT may give one viewer's connections different addresses of its pool. Under another session's
// id the same network looks unrelated.
inline std::uint32_t network_of(const IpAddress& address, std::uint64_t session_id) {
  return static_cast<std::uint32_t>(hash_of_prefix(address, 24, session_id));
}

}  // namespace tidewave::edge
