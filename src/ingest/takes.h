// Begins a track's takes, and adds to them what trusted listings bring.
#pragma once

#include "ingest/draft.h"

namespace tidewave::ingest {

// How a take would begin with some listing: at its oldest segment that has not been dealt with.
struct Opening {
  Sequence start = 0;
  StreamClock began{};     // When the first of its uploads came.
  bool has_bytes = false;  // Something in it could be published.
  bool replays = false;
};

Opening opening_of(const ChannelDraft& channel, const TrackNote& track, const Listing& listing,
                   OriginIndex origin);

// Closes the track's take, if it has one. The new one has no segments until extend_take().
void begin_take(ChannelDraft& channel, TrackNote& track, const Listing& listing, const Opening& opening);

// Awaits the listing's new segments, and notes its end marker.
void extend_take(ChannelDraft& channel, TrackNote& track, const Listing& listing, OriginIndex origin);

}  // namespace tidewave::ingest
