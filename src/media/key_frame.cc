#include "media/key_frame.h"

#include <algorithm>

#include "media/parse/boxes.h"
#include "media/parse/containers.h"

namespace tidewave::media {
namespace {

// From the content of a `moof`, and counted from that box's start. Pictures are known by predicted samples,
// or else by their size. If no track has either, the range takes in the first sample of each.
std::uint64_t end_of_first_frame(std::string_view fragments) {
  constexpr std::uint64_t kLargestAudioFrame = 8192;
  std::optional<std::uint64_t> of_video;
  std::uint64_t of_large = 0;
  std::uint64_t of_all = 0;
  while (const auto box = take_box(fragments)) {
    if (box->type != "traf") continue;
    const std::optional<FirstSample> sample = first_sample(box->content);
    if (!sample || !begins_with_sync_sample(box->content)) return 0;
    const std::uint64_t end = sample->offset + sample->size;
    if (!of_video && has_predicted_sample(box->content)) of_video = end;
    if (sample->size > kLargestAudioFrame) of_large = std::max(of_large, end);
    of_all = std::max(of_all, end);
  }
  return of_video.value_or(of_large != 0 ? of_large : of_all);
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
