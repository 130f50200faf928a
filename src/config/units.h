// Durations and sizes as people write them: "300ms", "1.5 s", "512 MiB".
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/settings.h"

namespace tidewave::config {

std::optional<Duration> parse_duration(std::string_view text);
std::optional<ByteSize> parse_size(std::string_view text);

// In the largest unit that is exact, so that parsing gives the same value back.
std::string format_duration(Duration value);
std::string format_size(ByteSize value);

}  // namespace tidewave::config
