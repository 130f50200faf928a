// Writes one frame that decodes to silence, from a codec's configuration and the syntax of its standard.
#pragma once

#include <optional>
#include <string_view>

#include "media/stream.h"

namespace tidewave::media {

// `boxes` are those of an MP4 audio sample entry. None unless it is AAC-LC, HE-AAC, AC-3, Opus, or E-AC-3 of
// one substream.
std::optional<SilentFrame> silent_frame_in(std::string_view boxes);

// For AAC-LC in mono or stereo, which needs no more than its stream. None for any other.
std::optional<SilentFrame> usual_silent_frame(const Stream& stream);

}  // namespace tidewave::media
