#include "push/window.h"

#include <algorithm>
#include <array>
#include <span>

#include "base/text.h"
#include "hls/date.h"

namespace tidewave::push {
namespace {

bool is_of_whole_playlist(std::string_view line) {
  constexpr std::array kTags = {
      "#EXT-X-VERSION",       "#EXT-X-TARGETDURATION", "#EXT-X-INDEPENDENT-SEGMENTS",
      "#EXT-X-I-FRAMES-ONLY", "#EXT-X-IMAGES-ONLY",    "#EXT-X-DATERANGE"};
  return std::ranges::count(kTags, line.substr(0, line.find(':'))) > 0;
}

}  // namespace

std::string without_oldest(std::string_view text, const hls::MediaPlaylist& parsed, std::size_t count) {
  if (count == 0) return std::string(text);
  std::uint64_t discontinuities = parsed.discontinuity_sequence;
  std::optional<WallTime> date;
  for (const hls::Segment& entry : std::span(parsed.segments).first(count)) {
    discontinuities = entry.discontinuity_number;
    if (const auto own = hls::parse_date(entry.date)) date = *own;
    if (date) *date += entry.duration;
  }
  std::string head = fmt::format("#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:{}\n#EXT-X-DISCONTINUITY-SEQUENCE:{}\n",
                                 parsed.media_sequence + count, discontinuities);
  for (std::size_t left = count; left > 0 && !text.empty();) {
    const std::string_view line = take_until(text, '\n');
    if (is_of_whole_playlist(line)) head.append(line) += '\n';
    if (!line.starts_with('#')) --left;
  }
  if (date && count < parsed.segments.size() && parsed.segments[count].date.empty())
    head += fmt::format("#EXT-X-PROGRAM-DATE-TIME:{}\n", hls::date_text(*date));
  return head.append(text);
}

}  // namespace tidewave::push
