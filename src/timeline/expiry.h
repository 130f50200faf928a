// When segments and events leave the timeline.
//
// A segment stays for its event's retention after it was published. It also stays for as long as RFC 8216
// (6.2.2) asks after it left the longest playlist: its own duration and that playlist's. All by the stream
// clock.
#pragma once

#include <vector>

#include "timeline/state.h"

namespace tidewave::timeline {

// The Trim and ForgetEvent changes that are due at `clock`. Costs about a playlist's length per track that
// has something to expire, so call it every few seconds rather than for every entry.
std::vector<Change> due_expiry(
    const State& state, StreamClock clock,
    const std::function<bool(std::size_t nth_channel)>& is_swept = nullptr,
    const std::function<Duration(std::string_view channel, EventId)>& raised_retention = nullptr);

}  // namespace tidewave::timeline
