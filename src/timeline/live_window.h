// How far a live window reaches back beyond its length.
//
// A backlog may be published at once, and be longer than the window. So a window also keeps what is fresh:
// all that was added within two target durations of its newest segment. Players reload in that time. Only the
// slots' own times count, so equal versions of a playlist have equal text. See journal/dash-timelines.md.
#pragma once

#include "timeline/event.h"

namespace tidewave::timeline {

// So many segments at most count as fresh, which bounds the window of a feed that is faster than real time.
inline constexpr Number kMostFresh = 256;

bool is_fresh(StreamClock added, StreamClock newest, std::uint32_t target_duration);

// The first number that is fresh in a playlist that ends before `next`. It never falls as `next` rises.
Number first_fresh(const Track& track, Number next, std::uint32_t target_duration);

}  // namespace tidewave::timeline
