// The parts of Low-Latency HLS: pieces of a segment that are published while it is still being uploaded.
//
// A track's *open* segment is the one at Track::next that has parts and no slot yet. These rules hold, so
// that nothing which a playlist has said of it changes when it closes:
// - It continues the slot before it, which is the track's own segment: no discontinuity, and the same
// Decoding.
// - It closes as a segment with the date of its first part, whose bytes are exactly its parts. If those are
// too few for its time, that segment is only Slot::torn, and playlists without parts get a stand-in or a gap.
// Any segment may have no parts at all, as the first of each encoder does. Parts await no release.
//
// A part's bytes go by ObjectName::of(track, number, part.object), like a segment's.
#pragma once

#include "base/result.h"
#include "timeline/event.h"

namespace tidewave::timeline {

inline constexpr std::size_t kMaxParts = 128;  // Of one segment.
// A segment's parts are kept until so many target durations follow it, and have passed. Playlists list
// them for three, and players may fetch them for three more.
inline constexpr int kPartsKeptForTargets = 8;

// RFC 8216bis, section 4.4.4.9.
constexpr Duration shortest_part(Duration part_target) {
  return part_target * 85 / 100;
}
// How many of the segment's first parts a playlist may list, by their lengths. Only an independent part may
// be short, or the last of a segment that `is_closed`.
std::size_t fitting_parts(const SegmentParts& segment, Duration part_target, bool is_closed);

// Null if the segment has no parts, or they are forgotten.
const SegmentParts* parts_of(const Track& track, Number number);
inline const SegmentParts* open_segment(const Track& track) {
  return parts_of(track, track.next);
}

// Closes the track's open segment with the parts that it has, as the end of its event does. No origin holds
// such a segment whole at first.
AddSegment closing_of(const Track& track, TrackId id);

// The slot as low-latency playlists list it. It must have a torn segment.
Slot as_torn_segment(Slot filler, TrackId track);

// For edit.cc.
Result<> add_part(Track& track, const AddPart& change, Position position, WallTime published);
// Null if the track has no open segment.
std::shared_ptr<const TornSegment> torn_segment_of(const Track& track, TrackId id);
// Whether the slot may be the track's next, by the rules above.
bool agrees_with_parts(const Track& track, const Slot& slot);
void forget_old_parts(Track& track, const Policy& policy);
bool has_well_formed_parts(const Track& track);

}  // namespace tidewave::timeline
