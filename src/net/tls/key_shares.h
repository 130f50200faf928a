// X25519 keys that are made in spare time, so that a burst of handshakes need not make them. Each serves one
// handshake. The keys and the exchange are OpenSSL's. See journal/tls-handshakes.md.
#pragma once

#include <cstddef>

#include "base/time.h"

namespace tidewave::net {

// About as many viewers as one loop takes over when a region is lost.
constexpr std::size_t kMostKeyShares = 1024;
// An old copy of the process's memory then tells no more than that of OpenSSL's random generator does, which
// is reseeded every seven minutes.
constexpr Duration kKeyShareLife = 5min;

// Call about once a second. With `has_spare_time` it adds a millisecond's work to this thread's stock. Gives
// the size of that.
std::size_t restock_key_shares(Instant now, bool has_spare_time);

}  // namespace tidewave::net
