// The real Disk: a folder, and worker threads for each lane.
//
// Files in subfolders leave the last 512 MiB of the file system, or its last tenth if that is less, to those
// at the top. An origin that is full of segments can thus still record the decision to delete some.
#pragma once

#include <filesystem>
#include <memory>

#include "base/ports.h"

namespace tidewave::net {

// Creates the folder if need be, and locks it against other processes. Callbacks run on `scheduler`, which
// must outlive the disk. Destroying the disk waits for the operations that have begun.
Result<std::unique_ptr<Disk>> open_disk(Scheduler& scheduler, const std::filesystem::path& folder);

}  // namespace tidewave::net
