// Finds the run that some bytes belong to, when other tracks have restarted since their own last did.
#pragma once

#include <optional>

#include "ingest/draft.h"

namespace tidewave::ingest {

// Packagers count from 0 or 1, so a restart's first segment to come is a later one only after many losses.
inline constexpr Sequence kLastYoung = 2;
// Copies from one ffmpeg differ by milliseconds.
inline constexpr Duration kDateTolerance = 1s;

// A listed segment, and when its bytes came.
struct Sighting {
  const Listing& listing;
  Sequence sequence = 0;
  StreamClock came{};
  bool is_own = true;  // False if the listing came so long before that it may be an earlier run's.

  const ListedSegment& segment() const { return listing.at(sequence); }
};

// The channel's newest run. None: no track has a place.
std::optional<Run> newest_run(const ChannelDraft& channel);

// Makes the next number the first of a run, which gets its offset from the first track to be placed.
void open_run(ChannelDraft& channel);

// How long after the run would have made the segment its bytes came.
Duration lateness(const Run& run, const Sighting& sighting);

// Whether the segment is dated as it would be in the run.
bool has_date_of(const Run& run, const Sighting& sighting);

// Whether they came after the run had made the segment, and before it made the next.
bool is_on_time(const Run& run, const Sighting& sighting);

// Whether the packager's numbers in this listing fit the newest run's offset.
bool follows_run(const ChannelDraft& channel, const Listing& listing);

// For bytes that could continue the track's take: a later run that they fit better.
std::optional<Run> better_run(const ChannelDraft& channel, const TrackNote& track, const Sighting& sighting);

// For bytes that begin a take: the run that other tracks have begun for them. None: they begin one.
std::optional<Run> run_to_join(const ChannelDraft& channel, const TrackNote& track, const Sighting& sighting);

}  // namespace tidewave::ingest
