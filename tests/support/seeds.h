// The seeds of a sweep. TIDEWAVE_FIRST_SEED and TIDEWAVE_SEEDS choose others than the usual.
#pragma once

#include <cstdlib>
#include <numeric>
#include <vector>

#include "base/text.h"

namespace tidewave {

inline std::vector<std::uint64_t> seeds(std::uint64_t usual_count) {
  const auto from_environment = [](const char* name, std::uint64_t usual) {
    const char* text = std::getenv(name);
    return parse_number<std::uint64_t>(text == nullptr ? "" : text).value_or(usual);
  };
  std::vector<std::uint64_t> all(from_environment("TIDEWAVE_SEEDS", usual_count));
  std::iota(all.begin(), all.end(), from_environment("TIDEWAVE_FIRST_SEED", 1));
  return all;
}

}  // namespace tidewave
