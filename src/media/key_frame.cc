#include "media/key_frame.h"

#include <algorithm>

#include "media/parse/boxes.h"
#include "media/parse/containers.h"

namespace tidewave::media {
namespace {

// From the content of a `moof`, and counted from that box's start. The video's is taken to be the largest.
std::uint64_t end_of_first_frame(std::string_view fragments) {
  std::optional<FirstSample> largest;
  while (const auto box = take_box(fragments)) {
    if (box->type != "traf") continue;
    const std::optional<FirstSample> sample = first_sample(box->content);
    if (!sample || !begins_with_sync_sample(box->content)) return 0;
    if (!largest || sample->size > largest->size) largest = sample;
  }
  return largest ? largest->offset + largest->size : 0;
}

}  // namespace

std::uint32_t key_frame_end(std::string_view segment) {
  if (segment.starts_with(kTsSyncByte)) return key_frame_end_in_transport_stream(segment);
  for (std::string_view rest = segment;;) {
    const std::size_t start = segment.size() - rest.size();
    const std::optional<Box> box = take_box(rest);
    if (!box) return 0;
    if (box->type != "moof") continue;
    const std::uint64_t end = end_of_first_frame(box->content);
    return end == 0 || start + end > segment.size() ? 0 : start + end;
  }
}

}  // namespace tidewave::media
