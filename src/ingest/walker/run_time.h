// Gives entries their place in run time. One that follows another begins where that ends. Any other is
// compared with the run's other feeds, on the best clock that they share: timestamps, else dates, else equal
// numbers, else when they came.
#pragma once

#include "ingest/walker/context.h"

namespace tidewave::ingest::walker {

// Also marks a step back in the feed's timestamps as a discontinuity.
void place_entries(const Context& context, Run& run, Feed& feed);

// Where an entry begins if it came as promptly as those of the run's other feeds.
Duration start_by_arrival(const Context& context, Run& run, Feed& feed, const Mark& mark);

// Whether the feed's clock goes on from `last` through the entry's discontinuity, and another feed's has too.
// The two may then have that tag at different times.
bool runs_through_tag(const Context& context, Run& run, Feed& feed, const Mark& last, const Mark& mark);

// How much later `to` begins than `from`, by their timestamps, or else by their dates.
std::optional<Duration> clock_distance(const Mark& from, const Mark& to);

}  // namespace tidewave::ingest::walker
