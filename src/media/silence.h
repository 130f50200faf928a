// Writes segments of silence.
//
// The timeline holds their checksums, and not their bytes. So what these functions return must never change.
#pragma once

#include <optional>
#include <string>

#include "media/stream.h"

namespace tidewave::media {

// Of a stream in fMP4, or else in packed audio. The others need it to have one.
std::optional<SilentFrame> silent_frame_of(const Stream& stream, const std::optional<MovieTrack>& track);

// One fragment of fMP4. Its last frame's duration takes up what is left of the timing.
std::string silent_fragment(const Stream& stream, const Timing& timing, const MovieTrack& track);

// Packed audio, in the nearest number of whole frames.
std::string silent_packed_audio(const Stream& stream, const Timing& timing);

}  // namespace tidewave::media
