// Defaults that have no value which is safe for everybody, and that a cluster still relies on.
#pragma once

#include <string>

#include "config/cluster.h"

namespace tidewave::cli {

// Each gives whole lines, or nothing.
std::string unbound_sessions_caution(const config::Cluster& cluster);
std::string shared_entry_key_caution(const config::Cluster& cluster);
std::string link_rate_caution(const config::Cluster& cluster);

}  // namespace tidewave::cli
