// Says what has become of a listing, once it has been heard and all that can be published has been.
#pragma once

#include "ingest/draft.h"

namespace tidewave::ingest {

Verdict verdict_on(ChannelDraft& channel, const TrackNote& track, const Listing& listing, OriginIndex origin);

}  // namespace tidewave::ingest
