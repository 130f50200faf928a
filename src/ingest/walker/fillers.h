// When a track gives up waiting for its own segment, and how long the stand-in or gap is.
#pragma once

#include "ingest/walker/slots.h"

namespace tidewave::ingest::walker {

// How long the track's segments are. `feed` may be null.
Duration usual_length(const Context& context, std::string_view path, const Feed* feed);

// The slot that another track of its family has at the track's next number, if that begins at `reach`.
const Slot* twin_of(const Context& context, std::string_view path, const Period& period, Duration reach);

// Whether some track has listed media of the period between these times.
bool is_listed_elsewhere(const Context& context, const Period& period, Duration from, Duration to);

// Whether a track began the period with a segment of this length. Numbers must then stay level with it.
bool is_cut_like_first(const Context& context, const Period& period, const Mark& mark);

// The filler that is due at the start of `from`. `missing` is the entry there, if only its files are lacking.
std::optional<Spot> due_filler(const Context& context, const Spot& from, const Pending* missing,
                               Duration shortfall);

// Whether a variant may yet bring a stand-in for a gap that the packager has declared.
bool awaits_lender(const Context& context, const Spot& spot, const Pending& gap);

// Whether the time before the feed's next ready entry is given up, as no rendition has it or may yet bring
// it.
bool is_lost_by_all(const Context& context, const Spot& hole);

}  // namespace tidewave::ingest::walker
