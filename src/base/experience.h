// The names of the figures in which an edge reports what its viewers experience. Each is an amount per
// second, over the last ten, so that those of many edges add up.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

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

// An ISP is shown like "Example Net (AS64500)", as an operator needs the number for `tidewave ceiling --isp`.
inline std::string isp_title(std::string_view name, std::uint32_t asn) {
  if (asn == 0) return std::string(name);
  return std::string(name) + (name.empty() ? "(AS" : " (AS") + std::to_string(asn) + ')';
}

struct IspTitle {
  std::string_view name;  // The whole title, if it has only one of the two.
  std::string_view asn;   // Empty if it has none.
};

inline IspTitle read_isp_title(std::string_view title) {
  const std::size_t at = title.rfind("(AS");
  if (at == std::string_view::npos || !title.ends_with(')')) return {title};
  return {at == 0 ? title : title.substr(0, at - 1), title.substr(at + 3, title.size() - at - 4)};
}

}  // namespace tidewave::experience
