// Whether this program may run by a level. See docs/reference/levels.md.
#pragma once

#include "base/level.h"
#include "base/result.h"

namespace tidewave::timeline {

inline Result<> check_level(Level level) {
  if (level <= kLevel) return {};
  return fail("the cluster is at level {}, and this program speaks level {}: install a newer release", level,
              kLevel);
}

}  // namespace tidewave::timeline
