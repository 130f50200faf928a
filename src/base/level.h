// The level says which rules a cluster runs by: what its entries and messages may hold, and how playlists are
// written. It is committed in the log, and is independent of the release. See docs/reference/levels.md.
#pragma once

#include <cstdint>

namespace tidewave {

// Zero stands for all that was written before 0.5.0. It can be read, but no node runs by it.
using Level = std::uint32_t;

// The level that this program speaks.
inline constexpr Level kLevel = 1;

}  // namespace tidewave
