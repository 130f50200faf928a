// Plays one process's part of an audience on real connections.
#pragma once

#include <cstddef>
#include <functional>

#include "audience/plan.h"
#include "audience/tally.h"
#include "base/result.h"

namespace tidewave::audience {

// Of `count` processes that are given the same plan, each plays every count-th viewer and probe.
struct Part {
  std::size_t index = 0;
  std::size_t count = 1;
};

// How many processes the plan's peak needs, at 15,000 connections each or what the descriptor limit allows.
std::size_t processes_needed(const Plan& plan);

// Told the viewers' tally as each second ends. Earlier seconds may still change, as a stall counts from when
// it began. Returns false to end the run early.
using Progress = std::function<bool(std::size_t second, const Tally& so_far)>;

// Raises the descriptor limit, waits for the plan's start, and plays to its end on the calling thread, with
// the probes on another. Fails only if the plan cannot be played, as when a crowd has no edge.
Result<Tally> run(const Plan& plan, Part part = {}, const Progress& progress = {});

}  // namespace tidewave::audience
