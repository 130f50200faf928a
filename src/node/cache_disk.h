// Opens an edge's or a shield's folder in `cache_dir`.
#pragma once

#include <memory>

#include "cache/store/disk_settings.h"
#include "node/host.h"

namespace tidewave::node {

// Null if there is none, or if it cannot be opened: a cache runs without its disk, and logs why.
std::unique_ptr<Disk> open_cache_disk(Host& host, const Setup& setup, const cache::DiskSettings& settings);

}  // namespace tidewave::node
