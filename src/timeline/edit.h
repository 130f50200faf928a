// Applies one change to a state's data. The rules that entry.h states are checked here, and tests check what
// must hold from one state to the next by tests/support/timeline_invariants.h.
#pragma once

#include "timeline/state.h"

namespace tidewave::timeline {

// Where and when the entry that holds a change was made.
struct Stamp {
  Position position = 0;
  StreamClock clock{};
  WallTime wall_time{};
};

// Copies what it alters, so that states which share parts with `data` stay as they are. After a failure
// `data` is fit only to be thrown away.
Result<> apply_change(State::Data& data, const Stamp& stamp, const Change& change);

// The Slot::listed_date() that a slot with this date gets after `last`, which may be null.
WallTime listed_date_after(const Slot* last, WallTime date);

// Whether readers can rely on the shape of data that did not come from apply_change().
bool well_formed(const State::Data& data);
bool well_formed(const Track& track, std::size_t track_count);
bool well_formed(const PageRef& page, std::size_t track_count);

}  // namespace tidewave::timeline
