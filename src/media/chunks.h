// The chunks of a CMAF segment (ISO 23000-19): each is a `moof` and its `mdat`, with the boxes before them.
#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

namespace tidewave::media {

// Finds them in a segment that is still arriving. It reads each box's header once.
class ChunkScanner {
 public:
  // `so_far` is all of the segment that has come. Gives where the next chunk ends, once that is whole.
  std::optional<std::size_t> next_end(std::string_view so_far);

 private:
  std::size_t scanned_ = 0;
  bool has_fragment_ = false;
};

// Whether its own headers say that each track begins with a sync sample.
bool begins_with_sync_samples(std::string_view chunk);

}  // namespace tidewave::media
