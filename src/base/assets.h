// Files built into the program, so that it needs no checkout at hand.
#pragma once

#include <map>
#include <string_view>

namespace tidewave {

// By name: "edge/watch.html" is src/edge/assets/watch.html. cmake/assets.cmake has the rules.
const std::map<std::string_view, std::string_view>& assets();

inline std::string_view asset(std::string_view name) {
  return assets().at(name);
}

}  // namespace tidewave
