// The level says which rules a cluster runs by: what its entries and messages may hold, and how playlists are
// written. It is committed in the log, and is independent of the release. See docs/reference/levels.md.
#pragma once

#include <cstdint>

namespace tidewave {

// Zero stands for all that was written before 0.5.0. It can be read, but no node runs by it.
using Level = std::uint32_t;

// From this level on, a new event's MPDs take as much sound as a video segment of a few frames needs.
inline constexpr Level kLevelOfSoundForShortSegments = 2;

// From this level on, the rules that 0.6.0 changed hold. The manual's table of levels lists them.
inline constexpr Level kLevelThree = 3;

// The newest level that this program speaks. It is defined in release.cc, so that tests can link a program
// with a lower one.
extern const Level kLevel;

// A program also speaks the level before its newest.
constexpr Level oldest_level_beside(Level newest) {
  return newest > 1 ? newest - 1 : 1;
}

}  // namespace tidewave
