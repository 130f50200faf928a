// What an origin promises, accepts and tells the others.
#pragma once

#include <algorithm>
#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/digest.h"
#include "base/tags.h"
#include "base/time.h"
#include "timeline/entry.h"

namespace tidewave::origin {

inline constexpr std::size_t kOrigins = 3;
inline constexpr std::size_t kQuorum = 2;
// A write that takes longer is too late for its upload.
inline constexpr Duration kHungDisk = 3s;

using timeline::Position;

// A random number that names one run of one origin's process. Never zero.
using Incarnation = std::uint64_t;

// One leader's term. A ballot dies with its owner's process, so no disk has to remember having used it.
struct Ballot {
  std::uint64_t round = 0;
  Incarnation owner = 0;

  auto operator<=>(const Ballot&) const = default;

  TIDEWAVE_TAGS(Ballot, (1, round), (2, owner));
};

struct Vote {
  Ballot promised;
  Ballot accepted_in;     // Never above `promised`.
  Position accepted = 0;  // At most one past the origin's committed position.
  // Unless it is zero, this origin owns `accepted_in`, and has pipelined the entries after `accepted` up to
  // here.
  Position through = 0;

  bool covers(Position position) const {
    return accepted <= position && position <= std::max(accepted, through);
  }
  bool operator==(const Vote&) const = default;

  TIDEWAVE_TAGS(Vote, (1, promised), (2, accepted_in), (3, accepted), (4, through));
};

// Entries that a leader has proposed while the one before was still under way. From level 3.
struct Pipeline {
  struct Stage {
    Digest previous;  // The timeline's chain on which it was decided. After any other it is void.
    Bytes entry;      // A message leaves it out, as it goes in a batch.

    TIDEWAVE_TAGS(Stage, (1, previous), (2, entry));
  };

  Ballot ballot;
  Position first = 0;
  std::vector<Stage> stages;

  Position last() const { return first + stages.size() - 1; }
  const Stage* at(Position position) const {
    return position >= first && position - first < stages.size() ? &stages[position - first] : nullptr;
  }

  TIDEWAVE_TAGS(Pipeline, (1, ballot), (2, first), (3, stages));
};

// For each origin, the most journal writes that it is known to have synced. An origin whose disk shows fewer
// than its peers remember has lost some.
using Generations = std::array<std::uint64_t, kOrigins>;

// What an origin's disk holds beside the committed entries.
struct HardState {
  Vote vote;
  Bytes proposal;  // The accepted entry, until it is known to be committed.
  Generations generations{};
  std::optional<Pipeline> pipeline;  // Accepted too, until each is known to be committed or void.

  Position last_accepted() const { return std::max(vote.accepted, pipeline ? pipeline->last() : 0); }
  // The accepted entries after a log that ends at `committed`, in order. Any of them may have been chosen.
  std::vector<Bytes> accepted_after(Position committed) const {
    std::vector<Bytes> entries;
    if (!proposal.empty()) entries.push_back(proposal);
    while (const auto* stage = pipeline ? pipeline->at(committed + entries.size() + 1) : nullptr)
      entries.push_back(stage->entry);
    return entries;
  }

  TIDEWAVE_TAGS(HardState, (1, vote), (2, proposal), (3, generations), (4, pipeline));
};

// Whose votes count for the next entry. Only an entry changes that.
struct Seats {
  std::optional<std::uint8_t> aside;  // Its vote does not count, so each entry needs both other origins.
  Position since = 0;                 // Of the entry that made the last change.

  bool are_held_by(std::size_t one, std::size_t other) const { return aside != one && aside != other; }

  TIDEWAVE_TAGS(Seats, (1, aside), (2, since));
};

enum class Phase : std::uint8_t {
  kBlank,     // Starting with an empty or damaged disk, or with one known to be old.
  kStarting,  // Starting with a disk that may or may not be old.
  kVoting,
};

// An origin's whole part in the agreement. A newer one replaces an older, so any may be lost or repeated.
struct PeerState {
  Phase phase = Phase::kBlank;
  Position committed = 0;
  HardState hard_state;  // As it is in memory. A large proposal may not have come yet.
  Vote synced;           // As this process has made it durable. Only this counts towards a quorum.

  TIDEWAVE_TAGS(PeerState, (1, phase), (2, committed), (3, hard_state), (4, synced));
};

}  // namespace tidewave::origin
