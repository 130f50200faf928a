// Segments that describe themselves, so that any process can check one without asking the packager.
//
// A segment is a label, protected by a hash, followed by a stretch of one fixed pseudo-random pattern. The
// hash chooses where the stretch begins, so that a piece of one segment does not pass for a piece of another.
// For low latency, each part is such a segment inside a CMAF chunk, and a whole segment is its parts in a
// row.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "audience/cmaf.h"
#include "base/time.h"

namespace tidewave::audience {

struct Label {
  std::uint64_t channel = 0;    // channel_id() of its name.
  std::uint64_t rendition = 0;  // The place in the ladder, from 0 for the lowest.
  std::uint64_t number = 0;     // The packager's count. Never reused on a channel, even after a restart.
  std::uint64_t size = 0;       // Of the whole segment; at least kLabelSize.
  WallTime sent{};              // When the packager began to upload it. Equal in all copies of a segment.
  // Which of the segment's parts these bytes are, all of one size. With none, they are not CMAF.
  std::uint32_t first_part = 0;
  std::uint32_t parts = 0;

  bool operator==(const Label&) const = default;
};

inline constexpr std::size_t kLabelSize = 56;
inline constexpr std::uint32_t kPartsInSegment = 4;
inline constexpr Duration kPartLength = 500ms;

std::uint64_t channel_id(std::string_view name);

std::string make_segment(const Label& label);

// Checks every byte of one segment as it streams past, at the cost of a memcmp.
class SegmentCheck {
 public:
  void feed(std::string_view piece);
  // The label, if what was fed is exactly the segment that it describes.
  std::optional<Label> finish() const;

 private:
  // Of the part that is being fed, or else of the segment.
  std::size_t head_size() const;
  void read_head();
  std::array<char, kChunkHeadSize + kLabelSize> head_{};
  std::uint64_t fed_ = 0;
  std::uint64_t size_ = 0;  // Zero until its head has been read.
  std::uint64_t pattern_position_ = 0;
  std::optional<Label> label_;  // Of all that has been begun.
  bool wrong_ = false;
};

}  // namespace tidewave::audience
