// Leaves a trace of a crash in the log.
#pragma once

namespace tidewave {

// From now on, a fault or an abort in any thread writes that thread's stack to standard error. The process
// then dies of the same signal.
void print_backtrace_on_crash();

}  // namespace tidewave
