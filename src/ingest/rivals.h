// Tells whether the bytes that reach one origin have to compete with another origin's copy.
#pragma once

#include "ingest/draft.h"

namespace tidewave::ingest {

// Whether the copy contradicts the take. One that falls silent is given a fresh start.
bool is_astray(const ChannelDraft& channel, const TrackNote& track, OriginIndex origin);

// Whether the copy has been refused, and has not agreed with the take since.
bool is_refused(const ChannelDraft& channel, const TrackNote& track, OriginIndex origin);

// Whether the origin is receiving a whole copy of the take.
bool feeds(const ChannelDraft& channel, const TrackNote& track, OriginIndex origin);

// How many other origins are.
int count_rivals(const ChannelDraft& channel, const TrackNote& track, OriginIndex origin);
inline bool has_rival(const ChannelDraft& channel, const TrackNote& track, OriginIndex origin) {
  return count_rivals(channel, track, origin) > 0;
}

// How far the origin has lately been behind both others. Zero if that is only a moment.
Duration lag_of(const ChannelDraft& channel, const TrackNote& track, OriginIndex origin);

// Whether no other origin has had any of the track lately.
bool is_alone(const ChannelDraft& channel, const TrackNote& track, OriginIndex origin);

// Whether the origin gets all of the stream: as one of several copies, or as the only origin that gets any.
bool is_whole(const ChannelDraft& channel, const TrackNote& track, const Listing& listing,
              OriginIndex origin);

// Whether the origin has had none of the listing's last segments. A copy would have had them.
bool has_moved_to(const ChannelDraft& channel, const TrackNote& track, const Listing& listing,
                  OriginIndex origin);

// Whether the origin has lately received other bytes than the take's for the segments before `sequence`.
bool disagrees_before(const ChannelDraft& channel, const TrackNote& track, const Listing& listing,
                      Sequence sequence, OriginIndex origin);

}  // namespace tidewave::ingest
