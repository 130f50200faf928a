// A sender behind a NAT pool has another address for each connection, and its requests still have one order.
// Two copies that go to one origin have an address and an order each. They differ in that copies bring each
// segment twice.
#pragma once

#include "ingest/feeds.h"

namespace tidewave::ingest {

// With no address, if the label's requests come to that origin from a pool.
RouteId route_in(const ChannelDraft& channel, const Label& label, RouteId route);

// Notes what the playlist, which came by that route, shows of a pool.
void note_pool(ChannelDraft& channel, const Run& run, RouteId route, const MediaPlaylist& playlist);

}  // namespace tidewave::ingest
