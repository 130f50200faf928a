// Finds TCP ports that nothing on this machine listens on.
#pragma once

#include <cstdint>

#include "base/result.h"

namespace tidewave::ops {

// The first of `count` free ports in a row, which no recent call has given, in any process of this user.
Result<std::uint16_t> find_free_ports(int count);

}  // namespace tidewave::ops
