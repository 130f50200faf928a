// Which slots a site's playlists may list so far.
//
// A listed entry never changes, and nobody knows that a link has shrunk until a round crosses it. So caches
// fetch a slot from when it is published, and playlists list it from when it is released. A ceiling that
// falls in between still lowers it.
#pragma once

#include <string_view>

#include "timeline/state.h"

namespace tidewave::timeline {

// The site's playlists list no slot of a later position. An empty `site` is never held.
Position released_through(const Event& event, std::string_view site);
// One past the track's last slot that is released.
Number released_end(const Event& event, TrackId track, std::string_view site);
// The same, for the site that is furthest behind.
Number released_everywhere(const Event& event, TrackId track);
// Of any track. Null if there is none.
const Slot* newest_released(const Event& event, std::string_view site);
// By the proposer's clock, for one of the event's last slots. For dashboards only.
WallTime published_at(const Event& event, const Slot& slot);

// Whether the site lacks some slot up to `through` that others have been given.
bool is_held_below(const State& state, std::string_view site, Position through);
// Whether some site has yet to be given some slot.
bool has_unreleased(const Event& event);
// Whether it gives some site some slot.
bool releases_any(const Event& event, const Release& change);
// Nothing that is released is taken back.
void release(Event& event, const Release& change);

}  // namespace tidewave::timeline
