// Reads the headers of a segment, to tell whether a player's demuxer could take it as part of another stream.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tidewave::hls {

// What a demuxer reads once and then relies on: the PIDs and stream types of MPEG-TS, the tracks of an fMP4
// init segment, and the audio's profile, sample rate and channels. Bit rates and picture sizes are no part of
// it. Empty for other bytes: fMP4 fragments, subtitles, keys, and segments that are encrypted whole.
std::string describe_media(std::string_view bytes);

// An odd checksum of the description. Zero if that is empty.
std::uint32_t media_signature(std::string_view bytes);

// The same for packed audio whose first bytes are lost. It goes by the tag that holds the timestamp.
std::uint32_t headless_audio_signature(std::string_view bytes);

}  // namespace tidewave::hls
