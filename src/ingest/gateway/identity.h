// An upload must say which start of which encoder it belongs to: by a number in its URL, or else by a
// source's name, dates, and file names that hold a clock's reading.
#pragma once

#include "base/result.h"
#include "ingest/paths.h"

namespace tidewave::ingest {

// A date with its time of day, or the seconds, milliseconds or microseconds since 1970.
bool has_clock_reading(std::string_view path);

// All that the URL of an upload shows.
Result<> check_identity(const Location& where, bool is_playlist);
// For a media playlist that has passed that.
Result<> check_identity(const Location& where, const MediaPlaylist& playlist);

}  // namespace tidewave::ingest
