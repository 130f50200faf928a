// What makes one site's playlists differ from another's. It is kept once, outside the events, so that a
// change to a site costs nothing for each channel.
#pragma once

#include <limits>
#include <span>

#include "base/tags.h"
#include "timeline/entry.h"

namespace tidewave::timeline {

// A change of a site's ceiling.
struct CeilingStep {
  Position decided = 0;
  Position released = 0;        // How far the site had been released by then.
  std::uint64_t bandwidth = 0;  // Zero: no ceiling.

  TIDEWAVE_TAGS(CeilingStep, (1, decided), (2, released), (3, bandwidth));
};

// From State::site(), and valid while that state lives. By default: all that is published, and not lowered.
struct Site {
  Position released = std::numeric_limits<Position>::max();
  std::span<const CeilingStep> ceilings;  // Oldest first.
};

}  // namespace tidewave::timeline
