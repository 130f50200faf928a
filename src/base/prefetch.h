// Asks the processor for memory ahead of its use, so that the waits for its lines overlap.
#pragma once

#include <cstddef>

namespace tidewave {

constexpr std::size_t kCacheLine = 64;

// Any address will do, also one that is not mapped.
inline void prefetch(const void* start, std::size_t size) {
  for (std::size_t at = 0; at < size; at += kCacheLine)
    __builtin_prefetch(static_cast<const char*>(start) + at);
}

}  // namespace tidewave
