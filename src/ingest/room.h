// Whether one more fits under the limits on channels, runs and tracks. Each first frees what the past holds.
#pragma once

#include "ingest/draft.h"

namespace tidewave::ingest {

// By a take-down, or by a long time with no event and no upload.
bool gave_place_away(const ChannelNote& note, StreamClock now);
// Whether the channel has one of the `most` places, or one is free.
bool has_room_for_channel(const Draft& draft, const std::string& channel, std::size_t most);
bool make_room_for_run(ChannelDraft& channel, const Label& label);
bool make_room_for_track(ChannelDraft& channel, const Label& label, const std::string& path);

}  // namespace tidewave::ingest
