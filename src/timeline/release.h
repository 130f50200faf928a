// Which slots a site's playlists may list so far.
//
// A listed entry never changes, and nobody knows that a link has shrunk until a round crosses it. So caches
// fetch a slot from when it is published, and playlists list it from when it is released. A ceiling that
// falls in between still lowers it.
//
// Each site has one position, for all channels. While a slow fetch holds that back, the channels that are
// ready there are released by name.
#pragma once

#include <string_view>

#include "timeline/state.h"

namespace tidewave::timeline {

// The site that is furthest behind, without its ceilings.
Site slowest_site(const State& state);

// The event's slots up to this position are released.
Position released_through(const Event& event, const Site& site);
// One past the track's last slot that is released.
Number released_end(const Event& event, TrackId track, const Site& site);
// Of any track. Null if there is none.
const Slot* newest_released(const Event& event, const Site& site);
bool is_all_released(const Event& event, const Site& site);
// By the proposer's clock, for one of the event's last slots. For dashboards only.
WallTime published_at(const Event& event, const Slot& slot);

// Whether some site has yet to be given some slot.
bool has_unreleased(const State& state);
// Whether it gives some site a slot of `state` that `before` does not.
bool releases_any(const State& state, const Releases& before, const Release& change);

// Release::lags, from the sites' positions by number. Zero leaves a site as it is. A site takes about a byte.
std::string pack_lags(Position through, std::span<const Position> sites);
// Nothing that is released is taken back. Refuses a change with numbers that no site has.
Result<Releases> merged(Releases releases, const Release& change);
bool well_formed(const Releases& releases);

}  // namespace tidewave::timeline
