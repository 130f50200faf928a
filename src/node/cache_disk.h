// Opens an edge's or a shield's folder in `cache_dir`.
#pragma once

#include <memory>

#include "cache/store/disk_settings.h"
#include "node/host.h"

namespace tidewave::node {

// Null if there is none. It does not wait for the folder. If that cannot be opened it logs why, and gives
// errors.
std::unique_ptr<Disk> open_cache_disk(Host& host, const Setup& setup, const cache::DiskSettings& settings);

}  // namespace tidewave::node
