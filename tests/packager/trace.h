// Tells a reader what happened in a broadcast.
#pragma once

#include "packager/trial.h"

namespace tidewave::packager {

// The runs, then the requests, replies and listings of that time, in order.
std::string trace(const Trial& trial, Interval when);

// Drops every feature that the finding does not need, and traces the seconds before it.
std::string explain(Plan plan, const std::string& kind, Duration before = 8s);

}  // namespace tidewave::packager
