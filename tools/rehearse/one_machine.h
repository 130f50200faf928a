// A whole rehearsal on one machine: makes a cluster, and runs all the parts against it.
#pragma once

#include "rehearse/report.h"

namespace tidewave::rehearse {

// Fills in the run's cluster and start. The cluster is made in a temporary folder. Call before starting any
// thread.
Result<Outcome> rehearse_on_this_machine(Run run);

}  // namespace tidewave::rehearse
