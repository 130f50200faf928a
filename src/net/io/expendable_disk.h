// A Disk for a node that can do without it, and so must never wait for it.
#pragma once

#include <functional>
#include <memory>

#include "base/ports.h"

namespace tidewave::net {

using DiskOpener = std::function<Result<std::unique_ptr<Disk>>(Scheduler&)>;

// Calls `open` on a thread of its own. Operations wait for that, and fail if it has. Destroying the disk
// waits a second at most for those that have begun, and then leaves them to end with the process.
std::unique_ptr<Disk> open_expendable_disk(Scheduler& scheduler, DiskOpener open);

}  // namespace tidewave::net
