// What many far sites and channels cost the origins, a shield and an edge, and how long a segment then takes.
#pragma once

#include "fleet/layout.h"

namespace tidewave::fleet {

// Named figures, in the order in which to print them.
using Figures = std::vector<std::pair<std::string, double>>;

// Fails if a segment was wrong or missing, or if the origins did not wait for the far sites.
Result<Figures> measure(const Size& size, Duration length);

}  // namespace tidewave::fleet
