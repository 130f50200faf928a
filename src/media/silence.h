// Writes segments of silent AAC-LC.
//
// The timeline holds their checksums, and not their bytes. So what these functions return must never change.
#pragma once

#include <string>

#include "media/stream.h"

namespace tidewave::media {

inline constexpr std::uint32_t kAacFrameSamples = 1024;

// Whether it is AAC-LC, in mono or stereo. The stream must be, for the others.
bool can_be_silent(const Stream& stream);

// One fragment of fMP4. Its last frame's duration takes up what is left of the timing.
std::string silent_fragment(const Stream& stream, const Timing& timing, const MovieTrack& track);

// Packed audio, in the nearest number of whole frames.
std::string silent_packed_audio(const Stream& stream, const Timing& timing);

}  // namespace tidewave::media
