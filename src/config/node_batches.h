// Cuts cluster.toml into pieces that can be parsed one at a time. Parsed as a whole, a large fleet's file
// takes twenty times its size in memory, in every node that starts.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace tidewave::config {

struct NodeBatches {
  std::vector<std::string_view> batches;  // Runs of [[node]] tables, in order.
  std::string rest;                       // All other lines.
  std::size_t nodes = 0;
};

// Goes by lines alone. A cut inside a value of several lines leaves a piece that does not parse.
NodeBatches split_off_nodes(std::string_view text);

}  // namespace tidewave::config
