// The seeds of a sweep. TIDEWAVE_FIRST_SEED and TIDEWAVE_SEEDS choose others than the usual.
#pragma once

#include <cstdlib>
#include <functional>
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

// The number of seeds from 0 on which a bug shows. A rare one may show on none of the first `at_least`, so
// the search then goes on until it has shown once.
inline int count_seeds(std::uint64_t at_least, std::uint64_t at_most,
                       const std::function<bool(std::uint64_t)>& shows) {
  int count = 0;
  for (std::uint64_t seed = 0; seed < (count == 0 ? at_most : at_least); ++seed) count += shows(seed) ? 1 : 0;
  return count;
}

}  // namespace tidewave
