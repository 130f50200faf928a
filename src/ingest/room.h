// Whether one more fits under the limits on channels, runs and tracks. Each first frees what the past holds.
#pragma once

#include "ingest/draft.h"

namespace tidewave::ingest {

// Whether the channel has one of the `most` places, or one is free.
bool has_room_for_channel(const Draft& draft, const std::string& channel, std::size_t most);
bool make_room_for_run(ChannelDraft& channel, const Label& label);
bool make_room_for_track(ChannelDraft& channel, const Label& label, const std::string& path);

}  // namespace tidewave::ingest
