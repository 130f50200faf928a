// The real Disk: a folder, and worker threads for each lane.
//
// Files in subfolders leave the last 512 MiB of the file system, or its last tenth if that is less, to those
// at the top. An origin that is full of segments can thus still record the decision to delete some.
//
// Reads of the background lane bypass the page cache, so that they find what the device has lost. Those of
// the live lane go straight into the pages from which they are sent.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "base/ports.h"

namespace tidewave::net {

// Measures the file system that holds a folder. Called on the disk's threads.
using SpaceGauge = std::function<std::filesystem::space_info(const std::filesystem::path&)>;
std::filesystem::space_info free_space(const std::filesystem::path& folder);

// Creates the folder if need be, and locks it against other processes. Callbacks run on `scheduler`, which
// must outlive the disk. Destroying the disk waits for the operations that have begun.
Result<std::unique_ptr<Disk>> open_disk(Scheduler& scheduler, const std::filesystem::path& folder,
                                        SpaceGauge gauge = free_space);

}  // namespace tidewave::net
