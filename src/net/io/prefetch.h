// Video passes through a core's cache so quickly that whatever else is needed must come from memory again.
#pragma once

#include <cstddef>

namespace tidewave::net {

constexpr std::size_t kCacheLine = 64;

// Begins to load it into the cache, and does not wait. Any address will do.
inline void prefetch(const void* start, std::size_t size = 1) {
  for (std::size_t at = 0; at < size; at += kCacheLine) __builtin_prefetch(static_cast<const char*>(start) + at);
}

}  // namespace tidewave::net
