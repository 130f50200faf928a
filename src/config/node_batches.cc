#include "config/node_batches.h"

#include "base/text.h"

namespace tidewave::config {

NodeBatches split_off_nodes(std::string_view text) {
  constexpr std::size_t kBatchSize = 16 << 10;
  NodeBatches split;
  bool in_node = false;
  while (!text.empty()) {
    const std::string_view line = text.substr(0, std::min(text.find('\n'), text.size() - 1) + 1);
    text.remove_prefix(line.size());
    if (trim(line).starts_with("[[node]]")) {
      if (!in_node || split.batches.back().size() > kBatchSize) split.batches.push_back(line.substr(0, 0));
      in_node = true;
      ++split.nodes;
    } else if (trim(line).starts_with('[')) {
      in_node = false;
    }
    if (in_node)
      split.batches.back() = {split.batches.back().data(), line.data() + line.size()};
    else
      split.rest += line;
  }
  return split;
}

}  // namespace tidewave::config
