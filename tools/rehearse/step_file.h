// Reads one [[step]] of a scenario file.
#pragma once

#include "config/toml_reader.h"
#include "rehearse/scenario.h"

namespace tidewave::rehearse {

inline constexpr Range<double> kShareRange{0, 1};
inline constexpr Range<std::int64_t> kViewersRange{0, 100'000'000};
inline constexpr Range<Duration> kTimeRange{0s, 24h};

// `length` is the scenario's. A mistake is left in the table's file.
Step read_step(config::TableReader& table, Duration length);

}  // namespace tidewave::rehearse
