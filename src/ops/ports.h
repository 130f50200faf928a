// Finds TCP ports that nothing on this machine listens on.
#pragma once

#include <cstdint>

#include "base/result.h"

namespace tidewave::ops {

bool port_is_free(int port);

// The first of `count` free ports in a row, below the range that outgoing connections use.
Result<std::uint16_t> find_free_ports(int count);

}  // namespace tidewave::ops
