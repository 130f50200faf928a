// Finds the nodes that a scenario's steps hit. The answers follow from the scenario and the cluster alone, so
// every machine finds the same.
#pragma once

#include <vector>

#include "rehearse/run.h"

namespace tidewave::rehearse {

// Places in Cluster::nodes.
using NodeSet = std::vector<std::size_t>;

struct StepNodes {
  // If the step is on the leading or a following origin, all three: the NodeRunner chooses when the time
  // comes.
  NodeSet on;
  NodeSet with;  // The other ends of a step on links.
};

// For each step. Fails if one names a node or a site that the cluster lacks, or cannot be done to its nodes.
Result<std::vector<StepNodes>> find_step_nodes(const Run& run);

// For each of the cluster's nodes, its viewers as a multiple of the mean edge's. Only edges have any.
std::vector<double> edge_weights(const Run& run);

// For Packager::Options::suits. Of many shields, each seldom owns a segment that matters. So during a step on
// the busiest shield, every new segment of the match's two most watched renditions is made to fall to it.
std::function<bool(const Acknowledgement&)> favour_busiest_shield(
    const Run& run, const std::vector<StepNodes>& nodes_by_step);

}  // namespace tidewave::rehearse
