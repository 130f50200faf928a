// What an ad marker orders, without the numbers and times in which encoders differ.
#pragma once

#include <string>
#include <string_view>

namespace tidewave::ingest::sequencer {

// Equal for two encoders' lines of one cue. A line whose SCTE 35 section is encrypted, cut short or none at
// all means only itself.
std::string meaning_of_cue(std::string_view line);

}  // namespace tidewave::ingest::sequencer
