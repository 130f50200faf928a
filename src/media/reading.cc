#include "media/reading.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "base/text.h"
#include "media/parse/bits.h"
#include "media/parse/containers.h"

namespace tidewave::media {
namespace {

Duration length_without_hole(const Track& track, const Samples& samples) {
  Timing timing = timing_of(track, samples);
  if (samples.count >= kFewestToCompare && 0 < samples.longest && samples.longest <= timing.length) {
    const auto longest = static_cast<std::uint32_t>(samples.longest);
    const std::uint32_t usual = (timing.length - longest) / (samples.count - 1);
    if (has_swallowed_hole(longest, usual, track)) timing.length -= longest - usual;
  }
  return timing.duration();
}

// Where the longest sample lies matters only if it may hold a hole.
Reading without_needless_places(Reading reading) {
  for (Samples& each : reading.samples) {
    if (each.count == 0 || each.longest / 2 <= (each.length - each.longest) / each.count)
      each.after_longest.reset();
  }
  return reading;
}

Reading read_headers(std::string_view upload) {
  if (upload.starts_with(kTsSyncByte)) return read_transport_stream(upload);
  if (upload.starts_with("ID3")) return read_packed_audio(upload);
  std::string_view text = upload;
  take_prefix(text, "\xEF\xBB\xBF");
  if (!text.starts_with("WEBVTT")) return read_mp4(upload);
  return {.container = Container::kWebVtt, .tracks = {{.stream = {Kind::kSubtitles, "wvtt"}}}};
}

bool is_headless_transport_stream(std::string_view bytes) {
  const auto has_sync_byte = [&](std::size_t packet) {
    return number_at(bytes, packet * kTsPacketSize) == kTsSyncByte;
  };
  return has_sync_byte(1) && has_sync_byte(2) && has_sync_byte(3);
}

}  // namespace

Timing timing_of(const Track& track, const Samples& samples) {
  const std::uint64_t length =
      samples.length + std::uint64_t{samples.of_default_duration} * track.default_duration;
  std::int64_t start = 0;
  if (track.timescale == 0 || __builtin_add_overflow(samples.start, track.edit_offset, &start)) return {};
  return {.start = start,
          .length = std::in_range<std::uint32_t>(length) ? static_cast<std::uint32_t>(length) : 0,
          .timescale = track.timescale};
}

// Pictures may come slowly on purpose. Sound has no pauses, though MPEG-TS times many of its frames as one.
bool has_swallowed_hole(std::uint64_t duration, std::uint64_t usual, const Track& track) {
  const std::uint64_t most = std::uint64_t{track.timescale} * (kLongestStep / 1s);
  return usual > 0 && duration > usual + most && (track.stream.kind == Kind::kAudio || duration > 8 * usual);
}

Reading read(std::string_view upload) {
  Reading reading = without_needless_places(read_headers(upload));
  const bool is_mp4 = reading.container == Container::kFmp4 || reading.container == Container::kFmp4Init;
  reading.content = is_mp4 ? checksum_of_mp4(upload) : XXH3_64bits(upload.data(), upload.size());
  return reading;
}

bool is_headless_media(std::string_view start) {
  return is_headless_transport_stream(start) || is_headless_mp4(start) ||
         read_headless_packed_audio(start).container != Container::kUnknown;
}

Reading read_headless(std::string_view bytes) {
  if (is_headless_mp4(bytes)) return without_needless_places(read_headless_mp4(bytes));
  if (!is_headless_transport_stream(bytes)) return read_headless_packed_audio(bytes);
  Reading reading = read_transport_stream(bytes.substr(kTsPacketSize));
  reading.container = Container::kTs;
  // With no tables before it, the lost packet had the first timestamp.
  if (reading.tracks.empty()) reading.samples.clear();
  return reading;
}

Timing Description::timing_near(Duration expected) const {
  Timing unwrapped = timing;
  if (timing.is_known() && (container == Container::kTs || container == Container::kPackedAudio))
    unwrapped.start = unwrap(timing.start, rescale(expected.count(), Duration::period::den, kMpegTimescale));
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
    if (samples == segment.samples.end()) continue;
    Lengths& lengths = description.lengths;
    const Duration length = track.stream.kind <= Kind::kAudio ? length_without_hole(track, *samples) : 0s;
    lengths.longest = std::max(lengths.longest, length);
    if (description.timing.is_known()) continue;
    lengths.lead = length;
    lengths.may_hide_hole = samples->count < kFewestToCompare;
    description.timing = timing_of(track, *samples);
    if (length < description.timing.duration())
      lengths.after_hole = std::clamp(
          Duration(rescale(samples->after_longest.value_or(0), track.timescale, Duration::period::den)),
          Duration(), description.timing.duration());
    description.edit_offset = Duration(rescale(track.edit_offset, track.timescale, Duration::period::den));
    if (track.stream.kind == Kind::kVideo) description.frames = samples->count;
  }
  return description;
}

}  // namespace tidewave::media
