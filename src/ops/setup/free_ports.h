// Finds TCP ports that nothing on this machine listens on.
#pragma once

#include <cstdint>

#include "base/result.h"

namespace tidewave::ops {

struct PortRange {
  int first = 0;
  int end = 0;

  int size() const { return end - first; }
  bool operator==(const PortRange&) const = default;
};

// Where to look for `count` ports: outside the kernel's range for outgoing connections, any of which could
// take a port before its node listens, unless that range leaves no room.
PortRange ports_to_search(PortRange ephemeral, int count);

// Whether nothing listens on it, on loopback.
bool is_free_port(int port);

// The first of `count` free ports in a row, which no recent call has given, in any process of this user.
Result<std::uint16_t> find_free_ports(int count);

}  // namespace tidewave::ops
