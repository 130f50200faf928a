// A parser for each container. Each gives all of a Reading but its content checksum, and an empty one for
// bytes in which it finds neither a track nor a sample.
#pragma once

#include <string>
#include <string_view>

#include "media/reading.h"

namespace tidewave::media {

inline constexpr std::size_t kMostTracks = 16;  // Of one upload. Others are not read.
inline constexpr std::size_t kTsPacketSize = 188;
inline constexpr char kTsSyncByte = 0x47;
// The clock of MPEG-TS and packed audio.
inline constexpr std::uint32_t kMpegTimescale = 90000;
inline constexpr std::uint64_t kMpegWrap = std::uint64_t{1} << 33;

// The time closest to `expected` that such a clock shows as `time`.
std::int64_t unwrap(std::int64_t time, std::int64_t expected);

// An odd checksum of the text, or zero if it is empty. The text names what a demuxer reads once and then
// relies on: the PIDs and stream types of MPEG-TS, an init segment's sample entries, and the audio's profile,
// sample rate and channels. Signatures are stored and compared, so the texts can never change.
std::uint32_t signature_of(std::string_view layout);

// For Stream::language: empty unless these are three letters that name one.
std::string language_of(std::string_view code);

Reading read_transport_stream(std::string_view packets);
Reading read_mp4(std::string_view boxes);
Reading read_packed_audio(std::string_view bytes);

// See media/key_frame.h.
std::size_t key_frame_end_in_transport_stream(std::string_view packets);

// These two are for bytes whose first 16 are wrong.
Reading read_headless_mp4(std::string_view bytes);
Reading read_headless_packed_audio(std::string_view bytes);
// Whether the start of such bytes is that of an init segment or a fragment.
bool is_headless_mp4(std::string_view bytes);

// Reading::content, for MP4.
std::uint64_t checksum_of_mp4(std::string_view boxes);

}  // namespace tidewave::media
