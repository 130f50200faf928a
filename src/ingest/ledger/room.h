// Which channels count towards `max_channels`.
#pragma once

#include "ingest/ledger/draft.h"

namespace tidewave::ingest {

bool gave_place_away(const ChannelNote& note, StreamClock now);
bool has_room_for_channel(const Draft& draft, const std::string& channel, std::size_t most);

}  // namespace tidewave::ingest
