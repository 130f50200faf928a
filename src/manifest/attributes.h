// Writes the timeline's model as the attribute lists of HLS tags.
#pragma once

#include <string>
#include <string_view>

#include "timeline/decoding.h"
#include "timeline/master.h"

namespace tidewave::manifest {

// None has the URI of anything that Tidewave serves. `group_prefix` goes before each group's name.
std::string attributes_of(const timeline::Variant& variant, std::string_view group_prefix = "");
std::string attributes_of(const timeline::Alternative& alternative, std::string_view group_prefix = "");
std::string attributes_of(const timeline::Key& key);

}  // namespace tidewave::manifest
