// The [cdns.NAME] tables of cluster.toml.
#pragma once

#include <string>

#include "config/cluster.h"
#include "config/toml_reader.h"

namespace tidewave::config {

void read_cdns(TableReader& root, Cluster& cluster);
std::string cdns_to_toml(const Cluster& cluster);

}  // namespace tidewave::config
