// What an operator can set on a shield.
#pragma once

#include "base/settings.h"

namespace tidewave::shield {

struct Settings {
  ByteSize cache_memory{std::uint64_t{4} << 30};

  void describe(SettingVisitor& visit) {
    visit.size("cache_memory", cache_memory, {std::uint64_t{1} << 20, std::uint64_t{1} << 42},
               "The most memory that segments may take. If the shields together hold less than twice the "
               "window of all channels, rewinds cost extra origin fetches.");
  }
};

}  // namespace tidewave::shield
