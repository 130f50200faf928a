// An operator's orders about who may watch, as changes to the timeline.
#pragma once

#include "base/node.h"
#include "ingest/request.h"
#include "timeline/state.h"

namespace tidewave::ingest {

// A session may begin just before an edge hears of its account's revocation, which must still outlast it.
inline constexpr Duration kRevocationMargin = 1min;

void outlast_sessions(timeline::Revoke& revoke, std::string_view channel);

// "revoke" takes `channel`, `subject` or `session`, and `seconds`, of which 0 lifts the revocation.
// If `outlast` is "true" it lasts longer if a session of the channel can.
// "blackout" takes `channel` and `countries`.
bool is_restriction_order(const Command& command);
Result<IngestRequest> restriction_fact(const Command& command);

void add_restrictions(const timeline::State& state, NodeStatus& status);

}  // namespace tidewave::ingest
