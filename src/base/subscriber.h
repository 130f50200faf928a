// How much of an address stands for one subscriber.
#pragma once

#include "base/ip.h"

namespace tidewave {

inline IpAddress subscriber_prefix(const IpAddress& address, int v4_bits = 32) {
  constexpr int kV6Bits = 56;  // What providers give a home, in which devices change their addresses.
  return address.first_bits(address.is_v4() ? IpNetwork::kBitsBeforeV4 + v4_bits : kV6Bits);
}

}  // namespace tidewave
