// Turns a packager's playlists into facts. A tag that Tidewave cannot carry to viewers is left out. A
// playlist is refused only if it cannot be read, or if its segments would mean something else without the
// tag.
#pragma once

#include <string_view>

#include "base/result.h"
#include "ingest/paths.h"
#include "ingest/playlist/left_out.h"
#include "ingest/request.h"
#include "ingest/settings.h"

namespace tidewave::ingest {

// Has no segments if the playlist has none, or only I-frames or images.
Result<MediaPlaylist> read_media_playlist(std::string_view text, const Source& source,
                                          const ChannelSettings& settings, LeftOut& left_out);

// Sets again all of it that depends on its channel's settings.
void apply_settings(MediaPlaylist& playlist, const ChannelSettings& settings);

// About how many bytes of memory it takes, which can be far more than its text had.
std::size_t weight_of(const MediaPlaylist& playlist);

Result<MasterPlaylist> read_master_playlist(std::string_view text, const Source& source, LeftOut& left_out);

}  // namespace tidewave::ingest
