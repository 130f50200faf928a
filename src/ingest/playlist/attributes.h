// Turns the attribute lists of HLS tags into the timeline's model. src/manifest writes them again.
//
// An attribute that the model has no field for, or whose value the field cannot hold, stays as text.
#pragma once

#include <string_view>

#include "timeline/decoding.h"
#include "timeline/master.h"

namespace tidewave::ingest {

// Each gives its first argument, with what the list says. The list must be well formed, as those of facts
// are.
timeline::Variant with_attributes(timeline::Variant variant, std::string_view list);
timeline::Alternative with_attributes(timeline::Alternative alternative, std::string_view list);
timeline::Key with_attributes(timeline::Key key, std::string_view list);

}  // namespace tidewave::ingest
