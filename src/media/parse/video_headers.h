// Reads video's codec string and picture size, from parameter sets or from MP4's configuration boxes.
#pragma once

#include <optional>
#include <string_view>

#include "media/stream.h"

namespace tidewave::media {

// From the first sequence parameter set among NAL units with start codes, if there is a whole one.
std::optional<Stream> read_h264(std::string_view units);
std::optional<Stream> read_hevc(std::string_view units);
// Whether the first picture among those units has its parameter sets, and needs no other picture.
bool begins_with_key_frame(std::string_view units);

// Each adds the profile and level to the codec's name, from the content of the box that it is named for.
void read_avcc(std::string_view box, Stream& stream);
void read_hvcc(std::string_view box, Stream& stream);
void read_av1c(std::string_view box, Stream& stream);
void read_vpcc(std::string_view box, Stream& stream);

}  // namespace tidewave::media
