// Decides when a starting origin may vote and answer refreshes. Its disk may be an old copy that lacks
// entries which it once acknowledged, and which only one of its peers then has. So it waits for both.
#pragma once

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
};

// Each of the peers' states must have been sent after that peer had heard this process. The error says
// what the origin is waiting for.
Result<> may_rejoin(const Paxos& paxos, const StartUp& start_up);

}  // namespace tidewave::origin
