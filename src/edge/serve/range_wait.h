// Waiting for the part of a range of time that has not been published yet, or for pages that could not be
// read. Nobody gives a page that has just expired, but a later state does not need it.
#pragma once

#include "edge/serve/worker_context.h"

namespace tidewave::edge {

// Holds the request, to be tried again soon. False if it has waited too long.
inline bool hold_for_range(WorkerContext& context, PendingRequest& pending, Instant now) {
  // Shaka Player waits 10 s for a reply.
  constexpr Duration kLongestWait = 8s;
  constexpr Duration kRetryDelay = 200ms;
  if (now >= pending.arrived + kLongestWait) return false;
  context.hold(pending, Wait::kNextSegment, {.deadline = now + kRetryDelay});
  return true;
}

}  // namespace tidewave::edge
