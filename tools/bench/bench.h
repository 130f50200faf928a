// The edge benchmark: every contender in every cell, in alternating rounds.
#pragma once

#include <string>
#include <vector>

#include "bench/trial.h"

namespace tidewave::bench {

struct Options {
  // The first is the one that the others are compared with.
  std::vector<Contender> contenders;
  std::vector<Cell> cells;
  int rounds = 3;
  Method method;
  // Those left empty are chosen from the cores that remain: one for the edge, one for the tree behind it if
  // there are four or more, and the rest, up to a limit, for the load and the path (in Method).
  Cores edge_cores;
  Cores tree_cores;
  std::vector<audience::Rung> ladder = audience::standard_ladder();
};

// "nginx", "ats", "haproxy", "varnish" or "tidewave", alone or as KIND:NAME=PROGRAM. "@reno" after either
// names a congestion control, "@direct" Tidewave's direct transport, and "@xdp" gives any server
// Tidewave's XDP program.
Result<Contender> parse_contender(std::string_view text);

// Prints a line for each figure, and its progress to standard error. Fails if any trial did, after the
// others.
Result<> run(Options options);

}  // namespace tidewave::bench
