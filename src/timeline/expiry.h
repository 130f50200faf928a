// When segments and events leave the timeline.
//
// A segment stays for its event's retention after it was published. It also stays for as long as RFC 8216
// (6.2.2) asks after it left the longest playlist: its own duration and that playlist's. All by the stream
// clock. A page leaves once all of its segments may.
#pragma once

#include <vector>

#include "timeline/state.h"

namespace tidewave::timeline {

// The changes that forget what has expired by `clock`. Costs about a live playlist's length per track that
// has something to expire, so call it every few seconds rather than for every entry.
std::vector<Change> due_expiry(
    const State& state, StreamClock clock,
    const std::function<bool(std::size_t nth_channel)>& is_swept = nullptr,
    const std::function<Duration(std::string_view channel, EventId)>& raised_retention = nullptr);

// By track: no live playlist depends on the slots below this number, and `margin` more of them stay.
std::vector<Number> first_needed_live(const Event& event, const Site& slowest, Duration margin);

// A viewer who plays in real time from a slot of this age stays ahead of expiry, with time to spare.
Duration playable_for(const Policy& policy);

}  // namespace tidewave::timeline
