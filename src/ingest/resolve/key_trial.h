// Tells from a few bytes whether a key is that of a segment which is encrypted whole (METHOD=AES-128).
//
// The two may come to different origins, so each upload's fact carries a sample, and the proposer tries them.
#pragma once

#include <string>
#include <string_view>

#include "ingest/request.h"

namespace tidewave::ingest {

inline constexpr std::size_t kCipherBlock = 16;  // The size of a key too.

// All of what may be a key, and the first and the last two blocks of what may be encrypted. Else empty.
std::string sample_of(std::string_view upload);

enum class Trial : std::uint8_t { kNotPossible, kFails, kOpens };
// For the samples of a segment, and of an upload under the path of one of its keys.
Trial try_key(const ListedSegment& listed, std::string_view path, std::string_view segment,
              std::string_view key);

// With no IV, the first block comes out wrong and all others right.
std::string decrypted(std::string_view blocks, std::string_view key);

}  // namespace tidewave::ingest
