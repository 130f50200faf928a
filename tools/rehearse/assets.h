// Files built into tidewave-tools: the scenarios, the peers' configurations, the report and the shim.
#pragma once

#include <map>
#include <string_view>

namespace tidewave::rehearse {

// By name: "rehearse/report.html" is tools/rehearse/assets/report.html. cmake/assets.cmake has the rules.
const std::map<std::string_view, std::string_view>& assets();

inline std::string_view asset(std::string_view name) {
  return assets().at(name);
}

}  // namespace tidewave::rehearse
