// How long ingest waits, and how much it takes. docs/reference/ingest.md lists these for operators.
#pragma once

#include <cstddef>

#include "timeline/entry.h"

namespace tidewave::ingest {

// For bytes that hold up a playlist. Players start three segments behind, so they ride this out.
inline constexpr Duration kTimeout = 2500ms;
// For an upload that would be a better match for a name.
inline constexpr Duration kDoubt = 500ms;
// How far from its due time a live encoder's upload may be sent.
inline constexpr Duration kOnTime = 250ms;
// How far the origins may disagree about an upload's times.
inline constexpr Duration kSlack = 50ms;
// The kernel counts the age of a request in ticks of up to this.
inline constexpr Duration kTick = 10ms;
// A source counts as silent this long after its next segment was due.
inline constexpr Duration kSilence = 800ms;
// How long a playlist's reply waits for its segments to be published, unless they only await their turn.
inline constexpr Duration kReplyBy = 3500ms;
// For renditions that hold up the master.
inline constexpr Duration kMasterTimeout = 7s;
// How far a rendition that keeps coming may fall behind the others.
inline constexpr Duration kMostLag = 30s;
// How long a segment may be, and still be awaited before its rendition has shown any so long.
inline constexpr Duration kLongestAwaited = 10s;
// Clocks step back, so after this long a silence an earlier start is taken for a restart.
inline constexpr Duration kClockStep = 60s;
inline constexpr Duration kEndHold = 3s;
// With no new segment for so long, an end marker counts though nobody vouches for it.
inline constexpr Duration kDoubtedEndHold = 10min;
// How long a name's history is kept, and so how far a copy may lag and still be recognised.
inline constexpr Duration kFileMemory = 10min;
// With no uploads for the first, an event ends, and an operator's end is forgotten. With none for the second,
// so is any other channel with no live event.
inline constexpr Duration kLongestPause = 24h;
inline constexpr Duration kChannelMemory = 1h;

// A packager's window has at least so many segments, once it slides.
inline constexpr std::int64_t kShortestWindow = 3;

inline constexpr std::size_t kMostChannels = 1000;
inline constexpr std::size_t kMostUploads = 100'000;  // For one channel, in kFileMemory.
inline constexpr std::size_t kMostAwaited = 4096;     // Segments of one playlist that are not yet published.
inline constexpr std::size_t kMostMissing = 64;       // Of those, the ones that have not been uploaded.
inline constexpr std::size_t kMostRuns = 64;          // That one channel remembers.
// Of one channel's names that are kept beyond kFileMemory, and of their files.
inline constexpr std::size_t kMostLasting = 1024;
inline constexpr std::uint64_t kLargestLasting = std::uint64_t{1} << 30;
inline constexpr std::size_t kLongestPath = 512;
inline constexpr std::size_t kLargestPlaylist = std::size_t{8} << 20;
// In memory, where each segment has its own copy of the keys in force.
inline constexpr std::size_t kHeaviestPlaylist = std::size_t{32} << 20;
inline constexpr std::size_t kLargestMaster = std::size_t{64} << 10;
inline constexpr std::size_t kLongestTag = 4096;
inline constexpr std::size_t kMostMarkers = 64;       // Before one segment.
inline constexpr std::size_t kMostDateRanges = 1024;  // In one playlist.
inline constexpr std::size_t kMostKeys = 8;           // In force at once.

// These are as weigh() counts. A channel's notes, but for its names, are copied for each of its facts, and
// any of them may go into a record. Files have room beyond playlists, as they are what lets segments leave.
inline constexpr std::size_t kHeaviestNotes = std::size_t{4} << 20;
inline constexpr std::size_t kHeaviestNotesForFiles = kHeaviestNotes * 5 / 4;
inline constexpr std::size_t kHeaviestDecision = std::size_t{7} << 20;
// To the timeline and the names, by one channel in kFileMemory.
inline constexpr std::size_t kMostAdded = std::size_t{64} << 20;
// A family that is further behind has met a jump in time, which no gaps fill.
inline constexpr Duration kLongestFill = 10min;

// When segments are next looked at for expiry.
constexpr timeline::StreamClock next_sweep(timeline::StreamClock after) {
  constexpr Duration kInterval = 5s;
  return (after / kInterval + 1) * kInterval;
}

}  // namespace tidewave::ingest
