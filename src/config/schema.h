// Which settings exist, and in which tables.
#pragma once

#include <string>
#include <vector>

#include "config/settings.h"

namespace tidewave::config {

// For the role's table, and for the [[node]] tables of that role.
Describe role_schema(Role role);
// For [channels] and [channels.NAME].
Describe channel_schema();

struct SettingInfo {
  std::string name;
  std::string default_value;  // As TOML.
  std::string range;          // Empty for flags and text.
  std::string help;
};

std::vector<SettingInfo> list_settings(const Describe& schema);

}  // namespace tidewave::config
