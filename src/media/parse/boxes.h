// The boxes of MP4 (ISO 14496-12, 4.2), and the parsers of the two that hold headers.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "media/parse/bits.h"
#include "media/reading.h"

namespace tidewave::media {

struct Box {
  std::string_view type;
  std::string_view content;  // As much of it as is there.
};

// Removes the box at the front, if there is one.
inline std::optional<Box> take_box(std::string_view& boxes) {
  const std::uint64_t stated = number_at(boxes, 0, 4);
  const std::size_t header = stated == 1 ? 16 : 8;
  const std::uint64_t size = stated == 1 ? number_at(boxes, 8, 8) : stated;
  const std::string_view box = stated == 0 ? boxes : boxes.substr(0, size);
  if (box.size() < header) return std::nullopt;
  boxes.remove_prefix(box.size());
  return Box{box.substr(4, 4), box.substr(header)};
}

// The content of the first box along this path. Empty if there is none.
inline std::string_view box_at(std::string_view boxes, std::initializer_list<std::string_view> path) {
  for (const std::string_view type : path) {
    std::optional<Box> box = take_box(boxes);
    while (box && box->type != type) box = take_box(boxes);
    boxes = box ? box->content : "";
  }
  return boxes;
}

// Of each time and duration in a full box's content, which depends on its version.
inline std::size_t time_size(std::string_view content) {
  return number_at(content, 0) == 0 ? 4 : 8;
}

// The content of a `trun`. One that is cut short has no samples.
struct RunTable {
  explicit RunTable(std::string_view run);

  std::uint32_t count = 0;
  std::string_view rows;       // One for each sample.
  std::size_t stride = 0;      // The size of a row.
  bool has_durations = false;  // In each row's first field.
  bool has_offsets = false;    // Composition offsets, in its last.
};

// In the content of a `tfhd`. None: the duration is in the init segment.
std::optional<std::size_t> place_of_default_duration(std::string_view header);

// From the content of `moov`. It sets the tracks and the signature.
void read_movie(std::string_view movie, Reading& reading);
// From the content of a `traf`. It adds to the samples of the fragments before.
void read_track_fragment(std::string_view fragment, std::vector<Samples>& all);
// From the same. False too if only the init segment could tell.
bool begins_with_sync_sample(std::string_view fragment);
// From the same: whether its second sample is marked as depending on another, as only pictures are.
bool has_predicted_sample(std::string_view fragment);

struct FirstSample {
  std::uint64_t offset = 0;  // From the start of its `moof`.
  std::uint64_t size = 0;
};
// From the same. None if only the init segment, or a place in a whole file, could tell.
std::optional<FirstSample> first_sample(std::string_view fragment);

}  // namespace tidewave::media
