// The names of the figures in which an edge reports what its viewers experience. Each is an amount per
// second, over the last ten, so that those of many edges add up.
#pragma once

namespace tidewave::experience {

inline constexpr const char* kPrefix = "viewing_";
inline constexpr const char* kBytes = "viewing_bytes";
inline constexpr const char* kPlayed = "viewing_played";      // Seconds of media.
inline constexpr const char* kFollowed = "viewing_followed";  // Those of sessions whose buffer is known.
inline constexpr const char* kStalled = "viewing_stalled";    // Seconds in which such a buffer was empty.
inline constexpr const char* kReportedStalls = "viewing_reported_stalls";
inline constexpr const char* kStarts = "viewing_starts";
inline constexpr const char* kStarting = "viewing_starting";  // The seconds that those starts took.

// Follows one of those names, and comes before an ISP's.
inline constexpr char kOfIsp = '@';

}  // namespace tidewave::experience
