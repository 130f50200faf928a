// The boxes that make synthetic bytes pass for chunked CMAF: one video track, with one sample in each chunk.
#pragma once

#include <cstdint>
#include <string>

#include "base/time.h"

namespace tidewave::audience {

inline constexpr std::size_t kChunkHeadSize = 108;

// Each rendition's differs, as a real ladder's do.
std::string cmaf_init(std::uint64_t rendition);

// A `moof`, and the head of the `mdat` for a sample of that size.
std::string chunk_head(Duration start, Duration length, bool is_sync, std::size_t size);

}  // namespace tidewave::audience
