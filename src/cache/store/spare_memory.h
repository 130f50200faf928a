// What a cache's bodies and pages may take beyond `cache_memory` while they are fetched, read and sent.
#pragma once

#include <cstdint>

namespace tidewave::cache {

// A real node has its machine's figure instead.
inline constexpr std::uint64_t kUsualSpareMemory = std::uint64_t{1} << 30;

}  // namespace tidewave::cache
