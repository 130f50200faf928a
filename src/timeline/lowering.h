// Whose segment a site lists under its ceiling. The site has the ceiling for each position, and the event has
// what can be spliced there. Neither changes for a slot that the site may have listed.
#pragma once

#include "timeline/event.h"
#include "timeline/site.h"

namespace tidewave::timeline {

// Notes what can be spliced as the event stands, for the slots from that position on. It must have a master.
void note_splices(Event& event, Position from);
// Forgets what only slots below that position needed.
void trim_splices(Event& event, Position oldest);
// The steps that decide the ceiling of some slot from that position on.
std::span<const CeilingStep> needed_from(std::span<const CeilingStep> steps, Position oldest);

// The variant whose segments a ceiling (zero: none) lists from now on for one of the event's variants: the
// best that fits and can be spliced, or else the lowest that can be spliced. That may be the variant itself.
const Variant& lowered_variant(const Event& event, const Variant& variant, std::uint64_t ceiling);

// The BANDWIDTH that the master gave the track for a slot of that position. Zero: it was no variant.
std::uint64_t variant_bandwidth(const Event& event, TrackId track, Position position);

// Whose segment the site's ceiling asks for at a number of `track`. The track must have it.
TrackId lowering_source(const Event& event, const Site& site, TrackId track, Number number);
// The same for the number after this one, as things stood when this one was added. So it is final before any
// part of that segment is. If the track lacks the number, it is the track itself.
TrackId lowering_source_after(const Event& event, const Site& site, TrackId track, Number number);
// Whether `lower` can be listed in place of `own`, which has the same number.
bool can_replace(const Slot& own, const Slot& lower);
// Whose segment the site's playlist for `track` lists at a listed number, before stand-ins are followed.
TrackId lowered(const Event& event, const Site& site, TrackId track, Number number);
// Bit i: some slot of `track` may be lowered to track i.
std::uint64_t lowering_sources(const Event& event, TrackId track);
// Every track that `track` may be lowered to has reached this number.
Number reached_by_sources(const Event& event, TrackId track);

}  // namespace tidewave::timeline
