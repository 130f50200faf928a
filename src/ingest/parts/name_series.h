// Tells which playlist will list an upload, before it does.
#pragma once

#include <string_view>

namespace tidewave::ingest {

// Whether `name` goes with a playlist whose last two segments have these names. It must differ from them only
// in the numbers in which they differ, and by at most two such steps, as a rendition's own number may be
// their leading digit.
bool is_of_series(std::string_view previous, std::string_view newest, std::string_view name);

}  // namespace tidewave::ingest
