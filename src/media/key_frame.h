// Finds the key frame that a segment begins with, for I-frame playlists (RFC 8216, 4.3.3.6).
#pragma once

#include <cstdint>
#include <string_view>

namespace tidewave::media {

// How many of a segment's first bytes hold that frame and the headers before it. Zero unless its first frame
// is a sync sample of fMP4, or an intra picture with parameter sets in MPEG-TS. Any bytes are valid. An fMP4
// segment does not say which kind its tracks are, so one of audio alone has such a frame too.
std::uint32_t key_frame_end(std::string_view segment);

}  // namespace tidewave::media
