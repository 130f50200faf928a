// Shortens a media playlist from its front.
#pragma once

#include <string>

#include "hls/parse.h"

namespace tidewave::push {

// Leaves out the first `count` entries of `text`, whose entries are those of `parsed`. The rest keep their
// numbers and dates, but must bring their own EXT-X-MAP and EXT-X-KEY.
std::string without_oldest(std::string_view text, const hls::MediaPlaylist& parsed, std::size_t count);

}  // namespace tidewave::push
