// GStreamer's hlssink slides its last playlist's window without raising EXT-X-MEDIA-SEQUENCE.
#pragma once

#include <span>

#include "ingest/request.h"

namespace tidewave::ingest {

// The true number of a playlist's first entry. `known` has the numbers that its leading entries were listed
// under before, and `next` is the first that none has had.
inline Sequence true_first(Sequence claimed, std::span<const Sequence> known, Sequence next) {
  // Only a window that has slid reaches the newest entry.
  for (auto number = known.rbegin(); number != known.rend(); ++number) {
    if (*number != --next) return claimed;
  }
  return known.empty() ? claimed : std::max(claimed, next);
}

}  // namespace tidewave::ingest
