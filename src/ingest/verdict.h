// Says what has become of a listing, once it has been heard and all that can be published has been.
#pragma once

#include "ingest/draft.h"

namespace tidewave::ingest {

// The bytes that a listing, which is about to be heard, means by its newest name. None: they have not come.
std::optional<Digest> bytes_meant(const ChannelDraft& channel, const TrackNote& track, const Listing& listing,
                                  OriginIndex origin);

Verdict verdict_on(const ChannelDraft& channel, const TrackNote& track, const Listing& listing,
                   OriginIndex origin);

}  // namespace tidewave::ingest
