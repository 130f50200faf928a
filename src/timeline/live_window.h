// How far a live window reaches back beyond its length.
//
// A stream that has fallen behind real time may catch up at once, by more than the window. So a window also
// keeps what came late, for two target durations, in which players reload. Only the slots' own times count,
// so equal versions of a playlist have equal text. See journal/dash-timelines.md.
#pragma once

#include "timeline/event.h"

namespace tidewave::timeline {

// A window that holds a backlog lists so many segments at most.
inline constexpr Number kLongestBacklog = 256;

// Slot::behind for the track's next slot, which is added and published at these times.
Duration behind_real_time(const Track& track, Duration length, StreamClock added, WallTime published);

// Whether a window keeps media that came so far behind real time. `waited` is from its adding to that of the
// window's newest slot, and `followed_by` is the length of what the window has after it.
bool is_kept_as_backlog(Duration behind, Duration waited, Duration followed_by,
                        std::uint32_t target_duration);

// The first number that a playlist which ends before `next` keeps so, or else `next`. It never falls as
// `next` rises.
Number first_of_backlog(const Track& track, Number next, std::uint32_t target_duration);

}  // namespace tidewave::timeline
