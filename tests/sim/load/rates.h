// How often the controller misses in each case, and whether a block of seeds is worse than that.
#pragma once

#include <ostream>
#include <string_view>

#include "sim/load/cases.h"

namespace tidewave::sim::load {

struct Counts {
  void add(const Outcome& outcome);

  int seeds = 0;
  // Of those, the seeds in which the case's demands were missed, somebody stalled, and the site was lowered.
  int missed = 0;
  int stalled = 0;
  int lowered = 0;
  int stalls = 0;  // Over all seeds.
};

std::ostream& operator<<(std::ostream& out, const Counts& counts);

// Whether `event` is more frequent than in the case's recorded block, by more than chance can explain.
bool is_more_frequent(std::string_view name, const Counts& counts, int Counts::*event);

// Whether misses or stalls are more frequent or, in a case that stalls on most seeds, there are far more
// stalls.
bool is_worse_than_recorded(std::string_view name, const Counts& counts);

}  // namespace tidewave::sim::load
