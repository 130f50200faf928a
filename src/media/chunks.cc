#include "media/chunks.h"

#include <utility>

#include "media/parse/boxes.h"

namespace tidewave::media {

std::optional<std::size_t> ChunkScanner::next_end(std::string_view so_far) {
  while (true) {
    const std::string_view rest = after(so_far, scanned_);
    const bool is_large = number_at(rest, 0, 4) == 1;
    const std::uint64_t size = is_large ? number_at(rest, 8, 8) : number_at(rest, 0, 4);
    // A size of zero runs to the segment's end, so that no chunk can follow.
    if (size < (is_large ? 16U : 8U) || size > rest.size()) return std::nullopt;
    scanned_ += size;
    const std::string_view type = rest.substr(4, 4);
    has_fragment_ |= type == "moof";
    if (type == "mdat" && std::exchange(has_fragment_, false)) return scanned_;
  }
}

bool begins_with_sync_samples(std::string_view chunk) {
  bool has_track = false;
  std::string_view boxes = box_at(chunk, {"moof"});
  while (const auto box = take_box(boxes)) {
    if (box->type != "traf") continue;
    if (!begins_with_sync_sample(box->content)) return false;
    has_track = true;
  }
  return has_track;
}

}  // namespace tidewave::media
