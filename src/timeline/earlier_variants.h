// Keeps a master true of all that its playlists list, after the packager has replaced it.
#pragma once

#include "timeline/event.h"

namespace tidewave::timeline {

// Before `next` replaces the event's master: notes the variants that asked more of a player.
void note_earlier_variants(Event& event, const Master& next);
// Forgets those whose segments are gone.
void trim_earlier_variants(Event& event);

// The variant, asking at least as much of a player as `other` does. Each codec is named once, at its higher
// profile: a player may take a second name for a second stream.
Variant covering(const Variant& variant, const Variant& other);
// A track may be offered with several audio groups.
bool is_same_variant(const Variant& one, const Variant& other);
// Makes the same variant in the master cover `other`. False if it has none.
bool cover(Master& master, const Variant& other);

// Whether some track has another codec in place of one that it had, as HEVC for H.264, or sound for pictures.
bool changes_codec(const Master& before, const Master& after);

}  // namespace tidewave::timeline
