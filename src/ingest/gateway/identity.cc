#include "ingest/gateway/identity.h"

#include <algorithm>
#include <array>

namespace tidewave::ingest {
namespace {

constexpr std::string_view kDecimalDigits = "0123456789";

// Such as 20270109T061100 or 2027-01-09_06-11-00.
bool begins_with_date(std::string_view text) {
  if (!text.starts_with("20")) return false;
  for (const std::size_t digits : {4, 2, 2, 2, 2, 2}) {
    if (text.find_first_of("-_:./T ") == 0) text.remove_prefix(1);
    if (std::min(text.find_first_not_of(kDecimalDigits), text.size()) < digits) return false;
    text.remove_prefix(digits);
  }
  return true;
}

Result<> unidentified(const Location& where, std::string_view why) {
  return fail(
      "{}, so a restart could not be told from the stream before it (ingest contract, clause 2): use "
      "`tidewave "
      "push`, or number each start, as in {}. An encoder with a fixed URL needs {}{}@{}/, "
      "EXT-X-PROGRAM-DATE-TIME, and the time in the name of each segment, init segment and key",
      why, named_url(where.channel, where.label.source), kPathPrefix, where.channel,
      where.label.source.empty() ? "main" : where.label.source);
}

Result<> check_file_name(const Location& where, std::string_view path) {
  if (path.empty() || has_clock_reading(path)) return {};
  return unidentified(where, fmt::format("the URL has no number and the name {} has no time in it", path));
}

}  // namespace

bool has_clock_reading(std::string_view path) {
  constexpr std::size_t kDigitsOfSeconds = 10;
  while (!path.empty()) {
    // A counter may be padded with zeros.
    path.remove_prefix(std::min(path.find_first_of(kDecimalDigits.substr(1)), path.size()));
    const std::size_t digits = std::min(path.find_first_not_of(kDecimalDigits), path.size());
    if (digits >= kDigitsOfSeconds || begins_with_date(path)) return true;
    path.remove_prefix(digits);
  }
  return false;
}

Result<> check_identity(const Location& where, bool is_playlist) {
  if (where.label.source.empty()) return unidentified(where, "the URL names no source and has no number");
  // No playlist can list a thumbnail.
  constexpr std::array<std::string_view, 3> kImages{".jpg", ".jpeg", ".png"};
  if (where.label.start || is_playlist || std::ranges::count(kImages, extension_of(where.path)) > 0)
    return {};
  return check_file_name(where, where.path);
}

Result<> check_identity(const Location& where, const MediaPlaylist& playlist) {
  if (where.label.start) return {};
  for (const ListedSegment& segment : playlist.segments) {
    if (!segment.date) return unidentified(where, "the URL has no number and the playlist has no dates");
    std::vector<std::string_view> paths = shared_paths(segment);
    if (!segment.gap) paths.emplace_back(segment.url_path.empty() ? segment.path : segment.url_path);
    for (const std::string_view path : paths) {
      if (Result<> checked = check_file_name(where, path); !checked) return checked;
    }
  }
  return {};
}

}  // namespace tidewave::ingest
