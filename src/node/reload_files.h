// The files that a reload needs beside cluster.toml, read ahead on Lane::kDisk so that no loop waits for
// them.
#pragma once

#include <memory>

#include "base/read_ahead.h"
#include "config/cluster.h"
#include "timeline/state.h"

namespace tidewave::node {

// Whatever fails here fails again, with its message, when the loop gets to it. `in_force` stands for the node
// if `cluster` does not list it, as with an edge that has joined. `more` may read further files.
std::shared_ptr<ReadAhead> read_for_reload(
    const config::Cluster& cluster, const config::NodeConfig& in_force,
    const std::function<void()>& more = [] {});

// As config::edition_of(), and read ahead for a shield.
timeline::SharedEdition edition_in_folder(const config::Cluster& cluster);

}  // namespace tidewave::node
