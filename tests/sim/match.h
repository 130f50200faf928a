// One simulated broadcast under random faults. Everything in it follows from the seed.
#pragma once

#include <cstdint>
#include <string>

namespace tidewave::sim {

struct Outcome {
  std::string violation;  // "<kind>: <details>". Empty if every promise held.
  std::uint64_t faults = 0;
  std::uint64_t segments = 0;
  double seconds = 0;           // Simulated.
  std::uint64_t set_aside = 0;  // As in Stage.
  std::uint64_t lone_starts = 0;
};

struct Habits {
  bool may_name_runs = true;
  bool restarts_at_once = false;  // Which no real process can.
  bool is_long = false;           // Enough for its start to be sealed into pages.
  bool pauses_stop_clocks = false;
  bool says_sent_to_all = false;  // Whether or not that is so.
  bool loses_origins = false;     // And sets them aside soon.
};

// If `verbose`, tells the story of the run on standard error.
Outcome play_match(std::uint64_t seed, bool verbose, Habits habits);

}  // namespace tidewave::sim
