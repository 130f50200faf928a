// Which slots a site's playlists may list so far.
//
// A listed entry never changes, and nobody knows that a link has shrunk until a round crosses it. So caches
// fetch a slot from when it is published, and playlists list it from when it is released. A ceiling that
// falls in between still lowers it.
#pragma once

#include <string_view>

#include "timeline/state.h"

namespace tidewave::timeline {

Position released_to(const Release& release, std::string_view site);
// The site that is furthest behind, without its ceilings.
Site slowest_site(const State& state);

// One past the track's last slot that is released.
Number released_end(const Event& event, TrackId track, const Site& site);
// Of any track. Null if there is none.
const Slot* newest_released(const Event& event, const Site& site);
// By the proposer's clock, for one of the event's last slots. For dashboards only.
WallTime published_at(const Event& event, const Slot& slot);

// Whether the site lacks some slot up to `through` that others have been given.
bool is_held_below(const State& state, std::string_view site, Position through);
// Whether some site has yet to be given some slot.
bool has_unreleased(const State& state);
// Whether it gives some site some slot.
bool releases_any(const State& state, const Release& change);
// Nothing that is released is taken back.
Release merged(const Release& before, const Release& change);

}  // namespace tidewave::timeline
