// Dates as playlists have them: ISO 8601, such as 2027-01-04T21:30:44.995+0000.
#pragma once

#include <string_view>

#include "base/result.h"
#include "base/time.h"

namespace tidewave::hls {

// Takes calendar, ordinal and week dates, with or without separators, and times of any precision. A date with
// no time zone is taken as UTC.
Result<WallTime> parse_date(std::string_view text);

// A time as people give it, to the millisecond: such a date, or seconds since 1970. As it may come from a
// URL,
// ':' and '+' may be percent-encoded.
Result<WallTime> parse_time(std::string_view text);

// In UTC, to the millisecond.
std::string date_text(WallTime date);

}  // namespace tidewave::hls
