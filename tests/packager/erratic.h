// Packagers that do anything: several encoders and renditions, lengths and numbers that jump, gaps, keys,
// slates, losses, restarts and orders. There is no truth to hold their listings against.
#pragma once

#include <functional>
#include <optional>

#include "packager/findings.h"

namespace tidewave::packager {

enum class Numbers : std::uint8_t { kOrdinary, kOdd, kExtreme };

// Gives a number below its argument, or none once it has run out.
using Choose = std::function<std::optional<std::size_t>(std::size_t)>;

// Finds decisions that fail, never end or are too large, entries that change or have no bytes, and a channel
// that cannot be taken down.
Findings erratic_findings(Numbers numbers, const Choose& choose, bool prints_requests = false);

}  // namespace tidewave::packager
