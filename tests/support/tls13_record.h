// Seals any content as a client would, also what no real one sends.
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "net/tls/tls13_records.h"

namespace tidewave::net {

// `inner` is the content, its type and any padding.
inline std::string record_of(TrafficKeys& under, std::string_view inner) {
  const std::size_t size = inner.size() + Aead::kTagSize;
  const std::string header{23, 3, 3, static_cast<char>(size >> 8), static_cast<char>(size)};
  std::string sealed(size, '\0');
  under.aead().seal(under.take_nonce(), header, std::array{inner}, sealed.data());
  return header + sealed;
}

}  // namespace tidewave::net
