// Gives entries their place in run time. One that follows another begins where that ends. Any other is
// compared with the run's other feeds, on the best clock that they share: timestamps, else dates, else equal
// numbers, else when they came.
#pragma once

#include "ingest/sequencer/context.h"

namespace tidewave::ingest::sequencer {

// Also marks a discontinuity where the feed's timestamps step back, or where those of all feeds step forward.
void place_entries(const Context& context, Run& run, InputPlaylist& feed);

// Where an entry begins if it came as promptly as those of the run's other feeds.
Duration start_by_arrival(const Context& context, Run& run, InputPlaylist& feed, const SegmentTimes& mark);

// Whether the feed's clock goes on from `last` through the entry's discontinuity, and another feed's has too.
// The two may then have that tag at different times.
bool runs_through_tag(const Context& context, Run& run, InputPlaylist& feed, const SegmentTimes& last,
                      const SegmentTimes& mark);

// How much later `to` begins than `from`. None unless both are on that clock.
using SharedClock = std::optional<Duration> (*)(const SegmentTimes& from, const SegmentTimes& to);
std::optional<Duration> by_timestamps(const SegmentTimes& from, const SegmentTimes& to);
std::optional<Duration> by_dates(const SegmentTimes& from, const SegmentTimes& to);

// By their timestamps. None if a discontinuity lies between them.
std::optional<Duration> timestamp_distance(const SegmentTimes& from, const SegmentTimes& to);

// By their timestamps, or else by their dates.
std::optional<Duration> clock_distance(const SegmentTimes& from, const SegmentTimes& to);

}  // namespace tidewave::ingest::sequencer
