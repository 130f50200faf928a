#include "sim/faults.h"

#include <algorithm>
#include <array>

namespace tidewave::sim {
namespace {

using Harm = Fault::Harm;
using Names = std::vector<std::string>;

Names shuffled(Stage& stage, Names names) {
  for (std::size_t left = names.size(); left > 1; --left)
    std::swap(names[left - 1], names[stage.world.below(left)]);
  return names;
}

Undo stutter(Stage& stage, const std::string& victim) {
  return stage.tree.host(victim).stutter(900ms, 1s);
}

// Its pauses are too short to cost it the lead.
Undo run_slowly(Stage& stage, const std::string& victim) {
  return stage.tree.host(victim).stutter(80ms, 95ms);
}

Undo trickle(Stage& stage, const std::string& victim) {
  Host& host = stage.tree.host(victim);
  host.egress_bytes_per_second = 2000;
  return [&host] { host.egress_bytes_per_second = 0; };
}

// In one direction, the other, or both.
Undo cut(Stage& stage, const std::string& victim, const Names& others) {
  const std::size_t directions = stage.world.below(4);
  std::vector<Undo> undos;
  for (const std::string& other : others) {
    if (other == victim) continue;
    if (directions != 0) undos.push_back(cut_one_way(stage, victim, other));
    if (directions != 1) undos.push_back(cut_one_way(stage, other, victim));
  }
  return all_of(std::move(undos));
}

Undo isolate(Stage& stage, const std::string& victim) {
  return cut(stage, victim, stage.tree.nodes());
}

Undo cut_from_some(Stage& stage, const std::string& victim) {
  Names others = shuffled(stage, stage.tree.nodes());
  others.resize(1 + stage.world.below(others.size()));
  return cut(stage, victim, others);
}

Undo cut_from_one_origin(Stage& stage, const std::string& victim) {
  return cut(stage, victim, {peers_of(stage, victim).front()});
}

Undo cut_from_origins(Stage& stage, const std::string& victim) {
  return cut(stage, victim, stage.tree.origins());
}

Undo cut_from_one_shield(Stage& stage, const std::string& victim) {
  return cut(stage, victim, {shuffled(stage, stage.tree.shields()).front()});
}

Undo cut_from_shields(Stage& stage, const std::string& victim) {
  return cut(stage, victim, stage.tree.shields());
}

Undo cut_from_edges(Stage& stage, const std::string& victim) {
  return cut(stage, victim, stage.tree.edges());
}

Undo corrupt_fills(Stage& stage, const std::string& victim) {
  stage.tree.corrupting.insert(victim);
  return [&stage, victim] { stage.tree.corrupting.erase(victim); };
}

// Long and uneven delays on all of a node's links, so that its messages overtake each other.
Undo lag(Stage& stage, const std::string& victim) {
  std::vector<Undo> undos;
  const Duration extra = stage.world.between(50ms, 600ms);
  const auto slow_down = [&](Link& link) {
    link.jitter += extra;
    undos.emplace_back([&link, extra] { link.jitter -= extra; });
  };
  const Host& host = stage.tree.host(victim);
  for (const std::string& other : stage.tree.nodes()) {
    slow_down(stage.world.link(host, stage.tree.host(other)));
    slow_down(stage.world.link(stage.tree.host(other), host));
  }
  return all_of(std::move(undos));
}

Undo jump_calendar(Stage& stage, const std::string& victim) {
  stage.tree.host(victim).wall_offset += stage.world.chance(0.5) ? 10min : -10min;
  return [] {};
}

Undo slow_syncs(Stage& stage, const std::string& victim) {
  MemoryDisk& disk = stage.tree.host(victim).disk();
  return [&disk, usual = std::exchange(disk.sync_time, 2s)] { disk.sync_time = usual; };
}

Undo fill_disk(Stage& stage, const std::string& victim) {
  MemoryDisk& disk = stage.tree.host(victim).disk();
  disk.full = true;
  return [&disk] { disk.full = false; };
}

Undo run_out_of_descriptors(Stage& stage, const std::string& victim) {
  MemoryDisk& disk = stage.tree.host(victim).disk();
  disk.unreadable = disk.full = true;
  return [&disk] { disk.unreadable = disk.full = false; };
}

Undo flip_bits(Stage& stage, const std::string& victim) {
  MemoryDisk& disk = stage.tree.host(victim).disk();
  const double share = stage.world.chance(0.3) ? 1 : 0.3;
  for (const auto& [path, content] : disk.image()) {
    if (!content.empty() && stage.world.chance(share)) disk.corrupt(path);
  }
  return [] {};
}

// Loses power again, within moments of coming back with an empty disk.
Undo crash_during_repair(Stage& stage, const std::string& victim) {
  return [&stage, victim, restart = empty_disk(stage, victim)] {
    restart();
    stage.world.schedule(stage.world.between(0s, stage.world.chance(0.5) ? 20ms : 400ms),
                         [&stage, victim] { cut_power(stage, victim)(); });
  };
}

Undo origins_lose_power(Stage& stage, const std::string& /*victim*/) {
  std::vector<Undo> undos;
  for (const std::string& origin : stage.tree.origins()) {
    undos.emplace_back([&stage, restart = cut_power(stage, origin)] {
      stage.world.schedule(stage.world.between(0s, 400ms), restart);
    });
  }
  return all_of(std::move(undos));
}

Undo two_origins_down(Stage& stage, const std::string& victim) {
  return all_of({cut_power(stage, victim), kill(stage, peers_of(stage, victim).front())});
}

Undo origins_all_apart(Stage& stage, const std::string& /*victim*/) {
  std::vector<Undo> undos;
  for (const std::string& origin : stage.tree.origins()) undos.push_back(cut_from_some(stage, origin));
  return all_of(std::move(undos));
}

Undo origins_all_lag(Stage& stage, const std::string& victim) {
  return all_of({lag(stage, victim), lag(stage, peers_of(stage, victim).front())});
}

// One origin falls behind. Then one of the two that went on loses its disk while the other is out of reach,
// so that the two which can talk know nothing of the newest entries.
Undo amnesia_ambush(Stage& stage, const std::string& victim) {
  const Names peers = peers_of(stage, victim);
  const auto undo = std::make_shared<Undo>(cut(stage, peers[0], {victim, peers[1]}));
  const auto active = std::make_shared<bool>(true);
  stage.world.schedule(stage.world.between(1s, 3s), [=, &stage] {
    if (!*active) return;
    const Undo restart = stage.world.chance(0.5) ? empty_disk(stage, victim) : old_disk(stage, victim);
    *undo = all_of({*undo, restart});
    // With this time, the shields hear of the last commit. Without, nobody can tell that the disk is old.
    stage.world.schedule(stage.world.chance(0.5) ? 1s : 0s, [=, &stage] {
      if (!*active) return;
      const Undo reconnect = isolate(stage, peers[1]);
      std::exchange(*undo, reconnect)();
    });
  });
  return [undo, active] {
    *active = false;
    (*undo)();
  };
}

// An origin, a shield and an edge can reach only each other, and must not take their old state for the
// newest.
Undo cut_off_a_branch(Stage& stage, const std::string& victim) {
  const Names branch{victim, shuffled(stage, stage.tree.shields()).front(),
                     shuffled(stage, stage.tree.edges()).front()};
  Names rest = stage.tree.nodes();
  for (const std::string& node : branch) std::erase(rest, node);
  return all_of({cut(stage, branch[0], rest), cut(stage, branch[1], rest), cut(stage, branch[2], rest)});
}

// Two origins commit over a slow link, so that one learns of each commit well after the other. A shield and
// its edge hear only one of them, and the third origin, which knows nothing new.
Undo hide_commits(Stage& stage, const std::string& victim) {
  const Names peers = peers_of(stage, victim);
  Names shields = shuffled(stage, stage.tree.shields());
  const std::string shield = shields.back();
  shields.pop_back();
  std::vector<Undo> undos{cut(stage, victim, peers), cut(stage, shield, {peers[0]}),
                          cut(stage, shuffled(stage, stage.tree.edges()).front(), shields)};
  const Duration extra = stage.world.between(100ms, 450ms);
  for (std::size_t from = 0; from < peers.size(); ++from) {
    Link& link = stage.world.link(stage.tree.host(peers[from]), stage.tree.host(peers[1 - from]));
    link.delay += extra;
    undos.emplace_back([&link, extra] { link.delay -= extra; });
  }
  return all_of(std::move(undos));
}

// Nodes of all tiers stop, and later wake together with what they knew.
Undo freeze_a_branch(Stage& stage, const std::string& victim) {
  Names frozen = shuffled(stage, stage.tree.nodes());
  frozen.resize(frozen.size() / 2);
  frozen.push_back(victim);
  std::vector<Undo> undos;
  for (const std::string& node : frozen) undos.push_back(pause(stage, node));
  return all_of(std::move(undos));
}

// Just after a segment was first listed, so that the new process can be offered less than the last one
// served.
void restart_on_news(Stage& stage, const std::string& victim, const std::shared_ptr<bool>& active,
                     std::uint64_t listed) {
  if (!*active || !stage.tree.host(victim).running()) return;
  const std::uint64_t next = stage.judge.progress(0).next;
  if (next > listed) {
    stage.tree.kill(victim);
    stage.tree.start(victim);
  }
  stage.world.schedule(1ms, [=, &stage] { restart_on_news(stage, victim, active, next); });
}

// The shields that hear late are the first to answer the edge that admitted the watchers.
Undo restart_edge_over_late_shields(Stage& stage, const std::string& /*victim*/) {
  const std::string& edge = stage.tree.edges().front();
  const auto active = std::make_shared<bool>(true);
  std::vector<Undo> undos{[active] { *active = false; }};
  const auto delay = [&](const std::string& from, const std::string& to, Duration extra) {
    Link& link = stage.world.link(stage.tree.host(from), stage.tree.host(to));
    link.delay += extra;
    undos.emplace_back([&link, extra] { link.delay -= extra; });
  };
  for (const std::string& shield : stage.tree.shields()) {
    if (stage.world.chance(0.5)) {
      delay(shield, edge, 10ms);
    } else {
      for (const std::string& origin : stage.tree.origins()) delay(origin, shield, 150ms);
    }
  }
  restart_on_news(stage, edge, active, stage.judge.progress(0).next);
  return all_of(std::move(undos));
}

constexpr std::array kOriginFaults{
    Fault{"killed", Harm::kNode, kill},
    Fault{"loses power", Harm::kNode, cut_power},
    Fault{"paused", Harm::kNode, pause},
    Fault{"stutters", Harm::kNode, stutter},
    Fault{"lags", Harm::kNode, lag},
    Fault{"trickles", Harm::kNode, trickle},
    Fault{"isolated", Harm::kNode, isolate},
    Fault{"cut from some", Harm::kNode, cut_from_some},
    Fault{"cut from one origin", Harm::kNode, cut_from_one_origin},
    Fault{"syncs slowly", Harm::kNode, slow_syncs},
    Fault{"has a full disk", Harm::kNode, fill_disk},
    Fault{"cannot open files", Harm::kNode, run_out_of_descriptors},
    Fault{"has its calendar jump", Harm::kNone, jump_calendar},
    Fault{"gets an empty disk", Harm::kDisk, empty_disk},
    Fault{"gets an old disk", Harm::kDisk, old_disk},
    Fault{"crashes during repair", Harm::kDisk, crash_during_repair},
    Fault{"has bits flipped while stopped", Harm::kDisk, flip_bits_while_stopped},
    Fault{"has bits flipped", Harm::kUnseenDisk, flip_bits},
};

constexpr std::array kShieldFaults{
    Fault{"killed", Harm::kNode, kill},
    Fault{"loses power", Harm::kNode, cut_power},
    Fault{"paused", Harm::kNode, pause},
    Fault{"stutters", Harm::kNode, stutter},
    Fault{"lags", Harm::kNode, lag},
    Fault{"trickles", Harm::kNode, trickle},
    Fault{"cut from some", Harm::kNode, cut_from_some},
    Fault{"cut from the origins", Harm::kNode, cut_from_origins},
    Fault{"has its calendar jump", Harm::kNone, jump_calendar},
};

constexpr std::array kEdgeFaults{
    Fault{"killed", Harm::kNode, kill},
    Fault{"paused", Harm::kNode, pause},
    Fault{"stutters", Harm::kNode, stutter},
    Fault{"lags", Harm::kNode, lag},
    Fault{"loses power", Harm::kNode, cut_power},
    Fault{"trickles", Harm::kNode, trickle},
    Fault{"cut from some", Harm::kNode, cut_from_some},
    Fault{"cut from its neighbours", Harm::kNone, cut_from_edges},
    Fault{"sends its neighbours wrong bytes", Harm::kNone, corrupt_fills},
    Fault{"cut from the shields", Harm::kNode, cut_from_shields},
    Fault{"cut from one shield", Harm::kNone, cut_from_one_shield},
    Fault{"has its calendar jump", Harm::kNone, jump_calendar},
};

constexpr std::array kDisasters{
    Fault{"and its peers lose power", Harm::kTree, origins_lose_power},
    Fault{"and a peer are down", Harm::kTree, two_origins_down},
    Fault{"and its peers lose random links", Harm::kTree, origins_all_apart},
    Fault{"and a peer lag", Harm::kTree, origins_all_lag},
    Fault{"forgets what only an unreachable peer knows", Harm::kTree, amnesia_ambush},
    Fault{"is cut off with a shield and an edge", Harm::kTree, cut_off_a_branch},
    Fault{"misses commits that a shield cannot see", Harm::kTree, hide_commits},
    Fault{"and half of all nodes freeze", Harm::kTree, freeze_a_branch},
    Fault{"and its peers reach shields late, while an edge keeps restarting", Harm::kTree,
          restart_edge_over_late_shields},
};

}  // namespace

Undo all_of(std::vector<Undo> undos) {
  return [undos = std::move(undos)] {
    for (const Undo& undo : undos) undo();
  };
}

Names peers_of(Stage& stage, const std::string& origin) {
  Names peers = shuffled(stage, stage.tree.origins());
  std::erase(peers, origin);
  return peers;
}

Undo kill(Stage& stage, const std::string& victim) {
  stage.tree.kill(victim);
  return [&stage, victim] { stage.tree.start(victim); };
}

Undo cut_power(Stage& stage, const std::string& victim) {
  stage.tree.cut_power(victim);
  return [&stage, victim] { stage.tree.start(victim); };
}

Undo pause(Stage& stage, const std::string& victim) {
  Host& host = stage.tree.host(victim);
  host.pause();
  return [&host] { host.resume(); };
}

Undo cut_one_way(Stage& stage, const std::string& from, const std::string& to) {
  Link& link = stage.world.link(stage.tree.host(from), stage.tree.host(to));
  ++link.cut;
  return [&link] { --link.cut; };
}

Undo empty_disk(Stage& stage, const std::string& victim) {
  Undo restart = kill(stage, victim);
  stage.tree.host(victim).disk().restore({});
  return restart;
}

Undo old_disk(Stage& stage, const std::string& victim) {
  Undo restart = kill(stage, victim);
  stage.tree.host(victim).disk().restore(stage.backups[victim]);
  return restart;
}

Undo flip_bits_while_stopped(Stage& stage, const std::string& victim) {
  Undo restart = kill(stage, victim);
  flip_bits(stage, victim);
  return restart;
}

Undo cut_from_all(Stage& stage, const std::string& victim) {
  std::vector<Undo> undos;
  for (const std::string& other : stage.tree.nodes()) {
    if (other != victim)
      undos.insert(undos.end(), {cut_one_way(stage, victim, other), cut_one_way(stage, other, victim)});
  }
  return all_of(std::move(undos));
}

std::span<const Fault> origin_faults() {
  return kOriginFaults;
}

std::span<const Fault> shield_faults() {
  return kShieldFaults;
}

std::span<const Fault> edge_faults() {
  return kEdgeFaults;
}

const Fault& slow_leader() {
  static constexpr Fault kSlowLeader{"leads slowly", Harm::kNode, run_slowly};
  return kSlowLeader;
}

std::span<const Fault> disasters() {
  return kDisasters;
}

}  // namespace tidewave::sim
