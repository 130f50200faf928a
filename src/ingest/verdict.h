// Says what has become of a listing, once it has been heard and all that can be published has been.
//
// A 2xx rests on no guess about where bytes belong. What the listing may mean is noted before it is heard,
// and the verdict asks only whether a take has accepted all of that.
#pragma once

#include "ingest/claim.h"

namespace tidewave::ingest {

// The checksums of all bytes that a listing, which is about to be heard, may mean by its newest name.
std::vector<std::uint64_t> bytes_meant(const Claim& claim);

Verdict verdict_on(const ChannelDraft& channel, const TrackNote& track, const Listing& listing,
                   OriginIndex origin);

}  // namespace tidewave::ingest
