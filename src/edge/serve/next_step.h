// Where a request that waits goes on when it is woken, and what it needs there. Worker::retry() takes each
// step.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <variant>

#include "edge/serve/player.h"
#include "edge/signals.h"

namespace tidewave::edge {

struct KeptRequest;

// Newcomers who wait for the same thing at the start gate.
struct StartGroup {
  std::string channel;
  timeline::EventId event = 0;
  Player player = Player::kOther;
  bool met_gap = false;
  std::optional<timeline::Number> stale_end;  // They wait for the playlists to get past this.

  auto operator<=>(const StartGroup&) const = default;
};

namespace step {

// It is checked anew, once this edge's rules are no older than it.
struct CheckAgain {
  std::shared_ptr<const KeptRequest> kept;
};

// An admitted newcomer's range is looked up again, as its pages could not be read.
struct FindRange {
  PlaylistId asked;
};

// An admitted newcomer gets its master, if its player can start by now.
struct PassStartGate {
  StartGroup group;
  Instant since;
};

}  // namespace step

using NextStep = std::variant<step::CheckAgain, step::FindRange, step::PassStartGate>;

}  // namespace tidewave::edge
