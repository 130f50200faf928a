// When a track gives up waiting for its own segment, and how long the stand-in or gap is.
#pragma once

#include "ingest/sequencer/slots.h"

namespace tidewave::ingest::sequencer {

// How long the track's segments are. `feed` may be null.
Duration usual_length(const Context& context, std::string_view path, const InputPlaylist* feed);

// The slot that another track of its family has at the track's next number, if that begins at `reach`.
const Slot* twin_of(const Context& context, std::string_view path, const Period& period, Duration reach);

// Whether some track has listed media of the period between these times, and did so `by` then.
bool is_listed_elsewhere(const Context& context, const Period& period, Duration from, Duration to,
                         StreamClock by = kNever);

// Whether a track began the period with a segment of this length. Numbers must then stay level with it.
bool is_cut_like_first(const Context& context, const Period& period, const SegmentTimes& mark);

// The filler that is due at the start of `from`. `missing` is the entry there, if only its files are lacking.
std::optional<Spot> due_filler(const Context& context, const Spot& from, const Pending* missing,
                               Duration shortfall);

// Whether a variant may yet bring a stand-in for a gap that the packager has declared.
bool awaits_lender(const Context& context, const Spot& spot, const Pending& gap);

// A variant that has lost a key frame has one segment where its ladder has several. Their numbers would never
// be level again, which ends lowering and stand-ins. So the ladder stands in for that segment.
struct LostCut {
  std::optional<Spot> stand_in;  // The first.
  bool is_awaited = false;       // The ladder has yet to show how it cuts the rest.
};
// For a segment that has waited `since` then.
LostCut lost_cut_in(const Context& context, const Spot& spot, StreamClock since);

// What becomes of the time before the feed's next ready entry, while no track has listed it.
enum class Hole : std::uint8_t {
  kWaits,
  kFilled,  // Another rendition may yet bring that time, but cannot stand in.
  kLeftOut,
};
Hole fate_of_hole(const Context& context, const Spot& hole);

// The filler at the start of `from`, whether or not it is due.
Spot filler_at(const Context& context, const Spot& from, const Pending* missing);

}  // namespace tidewave::ingest::sequencer
