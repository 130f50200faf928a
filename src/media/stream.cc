#include "media/stream.h"

#include <algorithm>
#include <map>
#include <set>

namespace tidewave::media {
namespace {

std::set<std::string_view> families_of(std::span<const Stream> streams) {
  std::set<std::string_view> families;
  for (const Stream& stream : streams) families.insert(stream.codec_family());
  return families;
}

}  // namespace

std::string_view Stream::codec_family() const {
  static const std::map<std::string_view, std::string_view> families = {
      {"avc1", "h264"}, {"avc3", "h264"}, {"hvc1", "hevc"}, {"hev1", "hevc"}, {"av01", "av1"},
      {"vp09", "vp9"},  {"mp4a", "aac"},  {"Opus", "opus"}, {"fLaC", "flac"}};
  if (codec == "mp4a.40.34" || codec == "mp4a.40.33") return "mp3";
  const std::string_view entry = std::string_view(codec).substr(0, codec.find('.'));
  const auto family = families.find(entry);
  return family == families.end() ? entry : family->second;
}

bool has_kind(std::span<const Stream> streams, Kind kind) {
  return std::ranges::count(streams, kind, &Stream::kind) > 0;
}

bool same_codecs(std::span<const Stream> some, std::span<const Stream> others) {
  return families_of(some) == families_of(others);
}

Duration Timing::start_time() const {
  return Duration(rescale(start, timescale, Duration::period::den));
}

Duration Timing::duration() const {
  return Duration(rescale(length, timescale, Duration::period::den));
}

std::int64_t rescale(std::int64_t ticks, std::uint32_t from, std::uint32_t to) {
  constexpr __int128_t kMost = __int128_t{1} << 60;
  if (from == 0) return 0;
  const __int128_t half = from / 2;
  const __int128_t scaled = (__int128_t{ticks} * to + (ticks < 0 ? -half : half)) / from;
  return static_cast<std::int64_t>(std::clamp(scaled, -kMost, kMost));
}

}  // namespace tidewave::media
