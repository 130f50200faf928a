// Checks a converted timeline against the old one. It shares no code with the conversion.
#pragma once

#include "migration/v2/timeline.h"
#include "timeline/state.h"

namespace tidewave::migration {

// The error names the first difference.
Result<> compare(const v2::State& old, const timeline::State& state);

}  // namespace tidewave::migration
