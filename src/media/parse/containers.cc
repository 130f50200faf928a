#include "media/parse/containers.h"

#include <algorithm>

#include "base/digest.h"

namespace tidewave::media {

std::int64_t unwrap(std::int64_t time, std::int64_t expected) {
  const std::uint64_t earliest = expected - kMpegWrap / 2;
  return static_cast<std::int64_t>(earliest + (time - earliest) % kMpegWrap);
}

std::uint32_t signature_of(std::string_view layout) {
  return layout.empty() ? 0 : static_cast<std::uint32_t>(Digest::of(layout).prefix()) | 1;
}

std::string language_of(std::string_view code) {
  const auto letters = std::ranges::count_if(code, [](char each) { return 'a' <= each && each <= 'z'; });
  return std::string(code.size() == 3 && letters == 3 && code != "und" ? code : "");
}

}  // namespace tidewave::media
