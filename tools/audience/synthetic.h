// Segments that describe themselves, so that any process can check one without asking the packager.
//
// A segment is a label, protected by a hash, followed by a stretch of one fixed pseudo-random pattern. The
// hash chooses where the stretch begins, so that a piece of one segment does not pass for a piece of another.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"

namespace tidewave::audience {

struct Label {
  std::uint64_t channel = 0;    // channel_id() of its name.
  std::uint64_t rendition = 0;  // The place in the ladder, from 0 for the lowest.
  std::uint64_t number = 0;     // The packager's count. Never reused on a channel, even after a restart.
  std::uint64_t size = 0;       // Of the whole segment; at least kLabelSize.
  WallTime sent{};              // When the packager began to upload it. Equal in all copies of a segment.

  bool operator==(const Label&) const = default;
};

inline constexpr std::size_t kLabelSize = 48;

std::uint64_t channel_id(std::string_view name);

std::string make_segment(const Label& label);

// Checks every byte of one segment as it streams past, at the cost of a memcmp.
class SegmentCheck {
 public:
  void feed(std::string_view piece);
  // The label, if what was fed is exactly the segment that it describes.
  std::optional<Label> finish() const;

 private:
  std::array<char, kLabelSize> head_{};
  std::uint64_t fed_ = 0;
  bool wrong_ = false;
};

}  // namespace tidewave::audience
