#include "media/reading.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>

namespace tidewave::media {
namespace {

Timing timing_of(const Track& track, const Samples& samples) {
  const std::uint64_t length =
      samples.length + std::uint64_t{samples.of_default_duration} * track.default_duration;
  std::int64_t start = 0;
  if (track.timescale == 0 || __builtin_add_overflow(samples.start, track.edit_offset, &start)) return {};
  return {.start = start,
          .length = std::in_range<std::uint32_t>(length) ? static_cast<std::uint32_t>(length) : 0,
          .timescale = track.timescale};
}

}  // namespace

Reading read(std::string_view upload) {
  return {.content = XXH3_64bits(upload.data(), upload.size())};
}

Timing Description::timing_near(Duration expected) const {
  constexpr std::uint64_t kWrap = std::uint64_t{1} << 33;
  if (!timing.is_known() || (container != Container::kTs && container != Container::kPackedAudio))
    return timing;
  const std::uint64_t earliest =
      rescale(expected.count(), Duration::period::den, timing.timescale) - kWrap / 2;
  Timing unwrapped = timing;
  unwrapped.start = static_cast<std::int64_t>(earliest + (timing.start - earliest) % kWrap);
  return unwrapped;
}

Description describe(const Reading& segment, const Reading* init) {
  std::vector<Track> tracks = segment.tracks.empty() && init != nullptr ? init->tracks : segment.tracks;
  std::ranges::stable_sort(tracks, {}, [](const Track& track) { return track.stream.kind; });
  Description description{.container = segment.container};
  // A segment that is encrypted whole may have an init segment that is not.
  if (segment.container == Container::kUnknown && init != nullptr)
    description.container = init->container == Container::kFmp4Init ? Container::kFmp4 : init->container;
  for (const Track& track : tracks) {
    description.streams.push_back(track.stream);
    const auto samples = std::ranges::find(segment.samples, track.id, &Samples::track);
    if (description.timing.is_known() || samples == segment.samples.end()) continue;
    description.timing = timing_of(track, *samples);
    if (track.stream.kind == Kind::kVideo) description.frames = samples->count;
  }
  return description;
}

}  // namespace tidewave::media
