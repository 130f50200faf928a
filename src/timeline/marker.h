// Timed metadata, such as ad breaks.
//
// These structs are stored and sent (base/codec.h).
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/tags.h"
#include "base/time.h"

namespace tidewave::timeline {

// A tag line passed on before a segment: EXT-X-DATERANGE, EXT-X-CUE-OUT and the like.
struct Marker {
  std::string line;
  // Date ranges only. The line stays in a playlist while its first segment begins before this, even when
  // its own segment has slid out. A later line with the same `id` replaces this time.
  std::optional<WallTime> until;
  std::string id;

  // Tells a date range that has been passed on from a new one, or from one with a new `until`.
  std::uint64_t checksum() const;
  bool operator==(const Marker&) const = default;

  TIDEWAVE_TAGS(Marker, (1, line), (2, until), (3, id));
};

}  // namespace tidewave::timeline
