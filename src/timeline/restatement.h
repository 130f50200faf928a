// Releases before level 1 derived some fields while they applied entries, each by its own rules. So origins
// at one position of such a log can hold different states. The leader therefore restates its own in its first
// entries, a few channels or a piece of one at a time, and the last of those begins the leader's level. See
// journal/levels.md.
#pragma once

#include "timeline/state.h"

namespace tidewave::timeline {

// Adds the next channels of `data`, which is at level 0, or else the level.
void add_restatement(const State::Data& data, TimelineEntry& entry);

Result<> apply_restatement(State::Data& data, std::string_view restated);

}  // namespace tidewave::timeline
