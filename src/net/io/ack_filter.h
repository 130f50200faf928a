// Drops most of a viewer's TCP acknowledgements before the kernel processes them. A viewer sends one for
// every few packets, and processing them is a third of an edge's work. This socket filter drops one when a
// later one must follow and says more.
//
// It never drops the last of a flight, or one with data, a flag, SACK or news of congestion, or any while the
// sender recovers from a loss, or any of a client that loses many packets or cannot send SACK.
#pragma once

#include "base/result.h"

namespace tidewave::net {

// The program, for Socket::attach_filter(). The first call loads it, which needs CAP_BPF, CAP_PERFMON and a
// kernel with BTF. The calling thread then gives those capabilities up, so call it before starting threads.
// A successor that no longer has them finds the program again, if its descriptor is kept open across the
// exec.
const Result<int>& ack_filter();

}  // namespace tidewave::net
