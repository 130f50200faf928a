// Checks of [channels] and its tables that need more than one setting.
#pragma once

#include "config/toml_reader.h"

namespace tidewave::config {

// Rejects what would leave a channel open to everybody although its settings name keys. `cluster` has the
// tables' values already.
void check_channels_are_guarded(TableReader& channels, const Cluster& cluster);
// The same for one table. `is_meant`: some channel that it reaches asks for access tokens.
Result<> check_is_guarded(const Values& own, bool is_meant);

}  // namespace tidewave::config
