#pragma once

#include <cstddef>

namespace tidewave {

// The most that a segment, an init segment or a key can have, whatever the settings say.
inline constexpr std::size_t kLargestObject = std::size_t{256} << 20;

}  // namespace tidewave
