// The situations that overload control must master, each drawn anew from a seed.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "sim/load/viewer.h"

namespace tidewave::sim::load {

struct Outcome {
  Tally tally;
  double use = 0;  // Those who played at the end, as a share of the capacity.
  bool lowered = false;
  Duration lowered_after{};  // From when the edges had been filled.
  int moved = 0;
  std::string failure;  // Empty if the case's demands were met.
};

class Trial;

struct Case {
  std::string_view name;
  void (*play)(Trial&);
  // The share of its usual seeds, 1 to `seeds`, in which the controller may miss the demands. At 1 the case
  // is played only by name, and by known_issues_test.cc. rates.h judges any other block.
  double known_misses = 0;
  double known_stalls = 0;  // The part of that in which anybody may stall.
  // It takes more seeds to tell a share of them from chance.
  std::size_t seeds = known_misses > 0 ? 200 : 40;
};

// What an edge said of its places at some load, and how many viewers it had once a ramp had filled it.
struct Forecast {
  double viewers = 0;
  double estimate = 0;  // By which it admits.
  std::optional<double> known;
  double in_the_end = 0;
};
// `limit` is "viewers", "processor", "quota", "link" or "declared link".
Forecast forecast(std::string_view limit, std::uint64_t seed);

// Two edges that know their links have admitted all that they may, and one is killed.
Outcome kill_one_of_two(std::uint64_t seed);

std::span<const Case> cases();
Outcome run(const Case& chosen, std::uint64_t seed, bool verbose);

}  // namespace tidewave::sim::load
