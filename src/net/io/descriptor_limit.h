// The limit on open files and sockets.
#pragma once

#include <sys/resource.h>

#include <cstdint>

namespace tidewave::net {

// Raises this process's limit as far as it goes, and returns it.
inline std::uint64_t raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

}  // namespace tidewave::net
