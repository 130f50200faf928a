// The faults that a simulated run draws from. Each begins when it is called, and returns the way to end it.
#pragma once

#include <functional>
#include <span>
#include <string_view>

#include "sim/judge.h"
#include "sim/tree.h"

namespace tidewave::sim {

// What a fault may touch.
struct Stage {
  World& world;
  Tree& tree;
  Judge& judge;
  // Each origin's disk as it was some time ago.
  std::map<std::string, MemoryDisk::Image> backups;
};

using Undo = std::function<void()>;

struct Fault {
  enum class Harm : std::uint8_t {
    kNone,        // The node must go on keeping every promise.
    kNode,        // The node may be slow or silent.
    kDisk,        // An origin may also lose what it had synced.
    kUnseenDisk,  // And may not find out before its next scrub.
    kTree,        // Beyond the promises: the stream may stop, but may not be wrong.
  };

  std::string_view name;
  Harm harm;
  Undo (*begin)(Stage& stage, const std::string& victim);
};

std::span<const Fault> origin_faults();
std::span<const Fault> shield_faults();
std::span<const Fault> edge_faults();
// Drawn in place of an origin's fault. The victim is an origin.
std::span<const Fault> disasters();
// The victim is the origin that leads.
const Fault& slow_leader();

}  // namespace tidewave::sim
