// Makes one track from the copies that reach up to three origins.
//
// All new bytes that a listing names meet one of three ends: a take accepts them, or the listing is refused
// for their sake, or it is held and not answered until one of those is decided.
#pragma once

#include <optional>

#include "ingest/draft.h"

namespace tidewave::ingest {

void hear(ChannelDraft& channel, TrackNote& track, const Listing& listing, const Stamp& stamp);

// Ends any doubt about the bytes that this upload is about to replace, and leaves listed segments their init
// segments and keys.
void make_way_for(ChannelDraft& channel, const Uploaded& uploaded);

// Looks again at the listings that are held, and at the awaited segments that have no bytes. Gives the time
// at which to do so again.
std::optional<StreamClock> reconsider_held(ChannelDraft& channel, TrackNote& track);

}  // namespace tidewave::ingest
