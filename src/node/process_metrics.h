// What the operating system says about this process.
#pragma once

#include "base/metrics.h"

namespace tidewave::node {

void collect_process_metrics(metrics::Registry& registry);

}  // namespace tidewave::node
