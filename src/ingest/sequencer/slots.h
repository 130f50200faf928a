// Writes a track's next slot to the timeline, once tracks.h has decided what it is.
#pragma once

#include "ingest/sequencer/context.h"
#include "ingest/sequencer/holes.h"

namespace tidewave::ingest::sequencer {

// Where a slot goes.
struct Spot {
  const std::string& path;
  const Period& period;
  Duration start{};
  Duration duration{};
  Duration padding{};  // As in timeline::AddSegment.
};

// Lists the feed's first pending entry, which must be whole. A new track joins the event, or begins it.
void list_entry(Context& context, const Spot& spot, InputPlaylist& feed);
// Lists a segment that is in no feed. The input stood still for `pause` while it was made.
void list_segment(Context& context, const Spot& spot, Pending& pending, const Pause& pause = {});
// Lists a stand-in, or else a gap.
void list_filler(Context& context, const Spot& spot, Pending* missing = nullptr);

// The variant whose segment best stands in: the nearest below, else above, that has the same time.
std::optional<timeline::TrackId> lender_for(const Context& context, const Spot& spot);

// Whether the packager has declared the track's next number a gap in another variant of its ladder.
bool is_declared_by_ladder(const Context& context, const Spot& spot);

// Whether a new track cannot begin there, as its ladder has no number for that time.
bool is_outside_ladder(const Context& context, const Spot& spot);

// Whether two playlists of the run are variants whose segments may stand in for each other's.
bool share_ladder(const Context& context, RunId run, std::string_view path, std::string_view other);

// Whether the segment can follow in the same playlist. HLS has no way to cancel an EXT-X-MAP, and a session's
// master cannot learn of another codec.
bool can_follow(const Slot& last, const Segment& segment);

}  // namespace tidewave::ingest::sequencer
