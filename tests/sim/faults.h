// The faults that a simulated run draws from. Each begins when it is called, and returns the way to end it.
#pragma once

#include <functional>
#include <span>
#include <string_view>
#include <vector>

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
  // How often faults have met an origin that was set aside, and have seen another start without it.
  std::uint64_t set_aside = 0;
  std::uint64_t lone_starts = 0;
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

// Parts of faults.
Undo all_of(std::vector<Undo> undos);
// In random order.
std::vector<std::string> peers_of(Stage& stage, const std::string& origin);
Undo kill(Stage& stage, const std::string& victim);
Undo cut_power(Stage& stage, const std::string& victim);
Undo pause(Stage& stage, const std::string& victim);
Undo cut_one_way(Stage& stage, const std::string& from, const std::string& to);
Undo cut_from_all(Stage& stage, const std::string& victim);
Undo empty_disk(Stage& stage, const std::string& victim);
Undo old_disk(Stage& stage, const std::string& victim);
Undo flip_bits_while_stopped(Stage& stage, const std::string& victim);

}  // namespace tidewave::sim
