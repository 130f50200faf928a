// How an edge logs that it has started on the kernel's TCP, though it was told to use the direct transport.
// Whatever measures that transport must then fail, or its figures would be the kernel's.
#pragma once

#include <string_view>

#include "base/result.h"

namespace tidewave::net::direct {

inline constexpr std::string_view kFellBack = "the direct transport is off";

inline Result<> check_no_fallback(std::string_view log) {
  const std::size_t at = log.find(kFellBack);
  if (at == std::string_view::npos) return {};
  return fail("{}", log.substr(at, log.find('\n', at) - at));
}

}  // namespace tidewave::net::direct
