// Keeps a master true of all that its playlists list, after the packager has replaced it.
#pragma once

#include <memory>

#include "timeline/event.h"

namespace tidewave::timeline {

// Before `next` replaces the event's master: notes the variants that asked more of a player.
void note_earlier_variants(Event& event, const Master& next);
// Forgets those whose segments are gone.
void trim_earlier_variants(Event& event);

// The event's master, with the highest BANDWIDTH and codec profiles of what its playlists still list.
std::shared_ptr<const Master> offered_master(const Event& event, bool rewind);

// Whether some track has another codec in place of one that it had, as HEVC for H.264, or sound for pictures.
bool changes_codec(const Master& before, const Master& after);

}  // namespace tidewave::timeline
