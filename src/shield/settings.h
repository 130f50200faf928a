// What an operator can set on a shield.
#pragma once

#include <algorithm>

#include "base/loops.h"
#include "base/settings.h"
#include "cache/store/disk_settings.h"
#include "cache/store/spare_memory.h"

namespace tidewave::shield {

struct Settings {
  ByteSize cache_memory{std::uint64_t{4} << 30};
  std::uint64_t spare_memory = cache::kUsualSpareMemory;  // No setting: it follows from the machine's memory.
  cache::DiskSettings disk;
  std::int64_t loops = 0;

  // The defaults for a process that may use `memory` bytes. A cache that outgrows them gets the shield
  // killed.
  static Settings within(double memory) {
    const auto usual = static_cast<double>(Settings().cache_memory.bytes);
    return {.cache_memory = {static_cast<std::uint64_t>(std::min(usual, memory / 2))}};
  }

  void describe(SettingVisitor& visit) {
    visit.size("cache_memory", cache_memory, {std::uint64_t{1} << 20, std::uint64_t{1} << 42},
               "The most memory that segments may take. Unless set, no more than half of the machine's or "
               "container's. If the shields together hold less than twice the window of all channels, "
               "rewinds cost extra origin fetches.");
    disk.describe(visit);
    describe_loops(visit, loops);
  }
};

}  // namespace tidewave::shield
