// Turns a packager's playlists into facts. Whatever Tidewave cannot carry to viewers is refused by name.
#pragma once

#include <string_view>

#include "base/result.h"
#include "ingest/fact.h"
#include "ingest/paths.h"
#include "ingest/settings.h"

namespace tidewave::ingest {

// Has no segments if the playlist has none.
Result<Listing> read_listing(std::string_view text, const Source& source, const ChannelSettings& settings);

// About how many bytes of memory it takes, which can be far more than its text had.
std::size_t weight_of(const Listing& listing);

Result<Offering> read_offering(std::string_view text, const Source& source);

}  // namespace tidewave::ingest
