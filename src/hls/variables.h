// EXT-X-DEFINE and the references to it, as in {$host}.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

namespace tidewave::hls {

// Writes out the variables that the playlist gives a VALUE. References to imported ones stay. Fails if the
// text would grow beyond `most` bytes.
Result<std::string> expand_variables(std::string_view text, std::size_t most);

inline bool has_variable(std::string_view text) {
  return text.find("{$") != std::string_view::npos;
}

}  // namespace tidewave::hls
