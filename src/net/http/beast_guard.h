// Input that Beast's HTTP parser must not be given yet.
#pragma once

#include <string_view>

namespace tidewave::net {

// Beast 1.81 aborts on a false assertion if it is twice shown only a part of "0\r\n\r\n", the shortest
// chunked body. Holding these bytes back is safe anywhere in a body, as more must always follow them.
inline bool may_be_cut_last_chunk(std::string_view input) {
  return input.size() < 5 && input.starts_with('0');
}

}  // namespace tidewave::net
