// Decides when a starting origin may vote and answer refreshes. Its disk may be an old copy that lacks
// entries which it once acknowledged, and which only one of its peers then has. So it waits for both,
// unless one is set aside.
#pragma once

#include <optional>

#include "base/node.h"
#include "base/result.h"
#include "base/time.h"
#include "origin/consensus/paxos.h"

namespace tidewave::origin {

struct StartUp {
  Duration waited{};              // Since the origin opened its port.
  bool shields_know_more{};       // A shield holds a committed entry that no origin heard so far has.
  Duration shields_silent_for{};  // Since such a shield last said so.
  bool has_heard_all_shields{};
  std::array<std::string_view, kOrigins> names;
  bool seats_may_change{};  // By Paxos::best_proposal().
};

// What a starting origin is waiting for.
struct JoinDelay {
  std::string reason;
  std::optional<Hindrance> hindrance;  // If it bears on whether another origin may be stopped.
};

// Each of the peers' states must have been sent after that peer had heard this process.
tl::expected<void, JoinDelay> may_rejoin(const Paxos& paxos, const StartUp& start_up);

}  // namespace tidewave::origin
