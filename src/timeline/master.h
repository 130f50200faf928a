// The renditions that an event offers to new sessions.
//
// These structs are stored and sent (base/codec.h).
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace tidewave::timeline {

// One media playlist of an event: a video, audio or subtitle rendition. Counted from 0.
using TrackId = std::uint16_t;

// An EXT-X-STREAM-INF line and its URI.
struct Variant {
  TrackId track = 0;
  std::uint64_t bandwidth = 0;
  std::string attributes;  // All of them, BANDWIDTH too.
  // Equal for variants with the same groups and kinds of codec. A shortened master keeps one of each.
  std::string family;
  // Equal for variants whose segments may be listed in place of each other's, as far as the master tells.
  std::string ladder;

  bool operator==(const Variant&) const = default;

  TIDEWAVE_TAGS(Variant, (1, track), (2, bandwidth), (3, attributes), (4, family), (5, ladder));
};

// An EXT-X-MEDIA line.
struct Alternative {
  std::optional<TrackId> track;  // None: it has no URI, as with closed captions.
  std::string attributes;        // All but URI.

  bool operator==(const Alternative&) const = default;

  TIDEWAVE_TAGS(Alternative, (1, track), (2, attributes));
};

struct Master {
  // Passed on, such as EXT-X-INDEPENDENT-SEGMENTS. The first is EXT-X-VERSION, if 6 is too low.
  std::vector<std::string> lines;
  std::vector<Alternative> alternatives;
  std::vector<Variant> variants;

  // `variant` if it fits under the ceiling (zero: none), else its family's best that does, else their lowest.
  const Variant& within(const Variant& variant, std::uint64_t ceiling) const;

  bool operator==(const Master&) const = default;

  TIDEWAVE_TAGS(Master, (1, lines), (2, alternatives), (3, variants));
};

}  // namespace tidewave::timeline
