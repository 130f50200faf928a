// Lists parts, and closes the segments that have them. See timeline/parts.h.
//
// A segment opens only where its slot is beyond doubt: straight after its feed's last one, in the run on air.
// Nothing else in the sequencer reckons with it. It is *torn*, and closes with the parts that it has, only
// when the sequencer would otherwise list something else there. So silence alone loses nothing.
#pragma once

#include "ingest/sequencer/slots.h"

namespace tidewave::ingest::sequencer {

// The start of one segment.
struct Parts {
  std::vector<timeline::Part> parts;
  Duration timestamp{};
  bool may_open = true;  // False: they may only continue a segment that is open.
};

// A playlist would tell of a new key only after the parts that need it.
bool may_precede_parts(const Slot& slot);

// The track's parts of the segment that begins with parts of these running digests. Null if it has none.
const timeline::SegmentParts* listed_start(const timeline::Track& slots,
                                           std::span<const Digest> running_digests);
// Lists those that are new. The verdict is as for take_parts().
IngestResult::Kind add_parts(Context& context, const std::string& path, const Parts& start);

// Closes the track's open segment if its feed has listed it whole.
bool close_whole_segment(Context& context, const std::string& path);

// If another track has listed parts from the discontinuity of this one's next entry on, that comes a segment
// later here too. All tracks must enter it at one time.
void put_off_tag(const Context& context, const std::string& path);
// Whether the feed's next entry may be the open segment, whose last parts are on their way.
bool awaits_last_parts(const Context& context, const std::string& path);
// Closes the track's open segment as torn. If `in_place_of` is the same slot and longer, that gets a stand-in
// or a gap. False if there is none.
bool close_torn_segment(Context& context, const Spot& in_place_of);
// Before a period's end is fixed. `if_torn` is what the packager is then told. False if there is none.
bool close_open_segments(Context& context, Fate if_torn);

// Whether any track has listed parts of a segment that is not whole yet.
bool has_open_segments(const Context& context);
// How long those parts last in the variant that has most.
Duration shown_in_parts(const Context& context);
// Whether the parts of any track's open segment end before that run time.
bool has_parts_short_of(const Context& context, Duration time);

}  // namespace tidewave::ingest::sequencer
