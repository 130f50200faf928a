#include "hls/parse.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/text.h"

namespace tidewave::hls {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr double kLongestSeconds = 86'400;
// Leaves room to count segments on without wrapping.
constexpr std::uint64_t kHighestNumber = std::uint64_t{1} << 62;

Result<> read_number(const Tag& tag, std::string_view text, std::uint64_t& into) {
  const auto number = parse_number<std::uint64_t>(trim(text));
  if (!number || *number > kHighestNumber) {
    return fail("{} needs a whole number up to 2^62, not \"{:.40}\"", tag.name, text);
  }
  into = *number;
  return {};
}

Result<> read_duration(const Tag& tag, std::string_view text, Duration& into) {
  const auto seconds = parse_number<double>(trim(text));
  if (!seconds || !(*seconds >= 0 && *seconds <= kLongestSeconds)) {
    return fail("{} needs a number of seconds up to a day, not \"{:.40}\"", tag.name, text);
  }
  into = from_seconds(*seconds);
  return {};
}

Result<std::string_view> required(const Tag& tag, const Attributes& attributes, std::string_view name) {
  if (const auto value = attributes.find(name)) return *value;
  return fail("{} has no {}", tag.name, name);
}

class MediaReader {
 public:
  MediaReader(std::size_t text_size, BadDuration bad_duration) : bad_duration_(bad_duration) {
    constexpr std::size_t kUsualEntrySize = 32;
    playlist_.segments.reserve(text_size / kUsualEntrySize);
  }

  Result<> on_tag(Tag tag) {
    if (tag.name == "EXTINF") {
      if (std::exchange(awaiting_uri_, true)) return fail("two EXTINF tags for one segment");
      const Result<> read = read_duration(tag, take_until(tag.value, ','), next_.duration);
      next_.has_bad_duration = !read;
      return bad_duration_ == BadDuration::kIsZero ? Result<>() : read;
    }
    if (tag.name == "EXT-X-PROGRAM-DATE-TIME") {
      next_.date = tag.value;
    } else if (tag.name == "EXT-X-DISCONTINUITY") {
      next_.discontinuity = true;
    } else if (tag.name == "EXT-X-GAP") {
      next_.gap = true;
    } else if (tag.name == "EXT-X-ENDLIST") {
      playlist_.ended = true;
    } else {
      return on_rarer_tag(tag);
    }
    return {};
  }

  Result<> on_uri(std::string_view uri) {
    if (!std::exchange(awaiting_uri_, false)) return fail("\"{:.40}\" has no EXTINF before it", uri);
    discontinuities_ += next_.discontinuity ? 1 : 0;
    next_.number = playlist_.next_number();
    next_.discontinuity_number = playlist_.discontinuity_sequence + discontinuities_;
    next_.uri = uri;
    playlist_.segments.push_back(next_);
    next_ = {.map_uri = next_.map_uri};
    return {};
  }

  Result<MediaPlaylist> finish() {
    if (awaiting_uri_) return fail("the last EXTINF has no URI after it");
    if (!has_target_) return fail("the playlist has no EXT-X-TARGETDURATION");
    return std::move(playlist_);
  }

 private:
  Result<> on_rarer_tag(Tag tag) {
    const bool is_head = tag.name == "EXT-X-TARGETDURATION" || tag.name == "EXT-X-MEDIA-SEQUENCE";
    if (is_head && playlist_.segments.empty()) playlist_.head_tags = playlist_.other_tags.size();
    if (tag.name == "EXT-X-TARGETDURATION") {
      has_target_ = true;
      const Result<> read = read_duration(tag, tag.value, playlist_.target_duration);
      return bad_duration_ == BadDuration::kIsZero ? Result<>() : read;
    }
    if (tag.name == "EXT-X-MEDIA-SEQUENCE") return read_start(tag, tag.value, playlist_.media_sequence);
    if (tag.name == "EXT-X-DISCONTINUITY-SEQUENCE") {
      return read_start(tag, tag.value, playlist_.discontinuity_sequence);
    }
    if (tag.name == "EXT-X-SKIP") return read_skip(tag);
    if (tag.name == "EXT-X-BYTERANGE") return fail("EXT-X-BYTERANGE is not supported");
    tag.before = playlist_.segments.size();
    playlist_.other_tags.push_back(tag);
    return tag.name == "EXT-X-MAP" ? read_map(tag) : Result<>();
  }

  // Reads one of the numbers from which segments are counted.
  Result<> read_start(const Tag& tag, std::string_view text, std::uint64_t& into) const {
    if (!playlist_.segments.empty()) return fail("{} comes after a segment", tag.name);
    return read_number(tag, text, into);
  }

  Result<> read_skip(const Tag& tag) {
    return Attributes::parse(tag.value)
        .and_then([&](const Attributes& attributes) { return required(tag, attributes, "SKIPPED-SEGMENTS"); })
        .and_then([&](std::string_view count) { return read_start(tag, count, playlist_.skipped); });
  }

  Result<> read_map(const Tag& tag) {
    const auto attributes = Attributes::parse(tag.value);
    if (!attributes) return fail(attributes.error());
    if (attributes->find("BYTERANGE")) return fail("BYTERANGE in EXT-X-MAP is not supported");
    return required(tag, *attributes, "URI").map([&](std::string_view uri) { next_.map_uri = uri; });
  }

  BadDuration bad_duration_;
  MediaPlaylist playlist_;
  Segment next_;
  std::uint64_t discontinuities_ = 0;
  bool awaiting_uri_ = false;
  bool has_target_ = false;
};

class MasterReader {
 public:
  Result<> on_tag(Tag tag) {
    if (tag.name == "EXT-X-STREAM-INF") return read_variant(tag);
    if (tag.name == "EXT-X-MEDIA") return read_rendition(tag);
    tag.before = playlist_.variants.size();
    playlist_.other_tags.push_back(tag);
    return {};
  }

  Result<> on_uri(std::string_view uri) {
    if (!std::exchange(awaiting_uri_, false))
      return fail("\"{:.40}\" has no EXT-X-STREAM-INF before it", uri);
    playlist_.variants.back().uri = uri;
    return {};
  }

  Result<MasterPlaylist> finish() {
    if (awaiting_uri_) return fail("the last EXT-X-STREAM-INF has no URI after it");
    if (playlist_.variants.empty()) return fail("the playlist has no EXT-X-STREAM-INF");
    return std::move(playlist_);
  }

 private:
  Result<> read_variant(const Tag& tag) {
    if (std::exchange(awaiting_uri_, true)) return fail("two EXT-X-STREAM-INF tags for one variant");
    auto attributes = Attributes::parse(tag.value);
    if (!attributes) return fail(attributes.error());
    Variant& variant = playlist_.variants.emplace_back(Variant{.attributes = std::move(*attributes)});
    return required(tag, variant.attributes, "BANDWIDTH").and_then([&](std::string_view bandwidth) {
      return read_number(tag, bandwidth, variant.bandwidth);
    });
  }

  Result<> read_rendition(const Tag& tag) {
    const auto attributes = Attributes::parse(tag.value);
    if (!attributes) return fail(attributes.error());
    const auto type = required(tag, *attributes, "TYPE");
    if (!type) return fail(type.error());
    return required(tag, *attributes, "GROUP-ID").map([&](std::string_view group) {
      playlist_.renditions.push_back({*type, group, attributes->find("URI").value_or(""), *attributes});
    });
  }

  MasterPlaylist playlist_;
  bool awaiting_uri_ = false;
};

bool has_control_character(std::string_view line) {
  return std::any_of(line.begin(), line.end(), [](unsigned char c) { return c < ' ' && c != '\t'; });
}

template <class Reader>
Result<> read_line(std::string_view line, Reader& reader) {
  if (has_control_character(line)) return fail("a control character");
  if (line.front() != '#') return reader.on_uri(line);
  if (!line.starts_with("#EXT")) return {};
  line.remove_prefix(1);
  const std::string_view name = take_until(line, ':');
  return reader.on_tag({name, line});
}

template <class Reader>
auto read_playlist(std::string_view text, Reader reader) -> decltype(reader.finish()) {
  take_prefix(text, kByteOrderMark);
  bool begun = false;
  for (std::size_t number = 1; !text.empty(); ++number) {
    const std::string_view line = trim(take_until(text, '\n'));
    if (line.empty()) continue;
    if (begun) {
      if (const auto read = read_line(line, reader); !read) {
        return fail("line {}: {}", number, read.error().message);
      }
    } else if (line == "#EXTM3U") {
      begun = true;
    } else if (line.starts_with("#EXTM3U\r")) {
      return fail("the playlist's lines end with CR alone: use LF or CRLF");
    } else {
      break;
    }
  }
  if (!begun) return fail("the playlist does not begin with #EXTM3U");
  return reader.finish();
}

}  // namespace

bool has_tag(std::string_view text, std::string_view name) {
  while (!text.empty()) {
    std::string_view line = trim(take_until(text, '\n'));
    if (take_prefix(line, "#") && take_until(line, ':') == name) return true;
  }
  return false;
}

bool is_master(std::string_view text) {
  return has_tag(text, "EXT-X-STREAM-INF");
}

bool is_playlist(std::string_view bytes) {
  take_prefix(bytes, kByteOrderMark);
  return trim(bytes).starts_with("#EXTM3U");
}

bool is_empty_master(std::string_view text) {
  constexpr std::array kOthers = {"EXT-X-TARGETDURATION", "EXT-X-STREAM-INF", "EXTINF",
                                  "EXT-X-MEDIA-SEQUENCE", "EXT-X-ENDLIST"};
  if (!is_playlist(text)) return false;
  take_prefix(text, kByteOrderMark);
  while (!text.empty()) {
    std::string_view line = trim(take_until(text, '\n'));
    if (line.empty()) continue;
    if (!take_prefix(line, "#") || std::ranges::count(kOthers, take_until(line, ':')) > 0) return false;
  }
  return true;
}

Result<MasterPlaylist> parse_master(std::string_view text) {
  return read_playlist(text, MasterReader());
}

Result<MediaPlaylist> parse_media(std::string_view text, BadDuration bad_duration) {
  return read_playlist(text, MediaReader(text.size(), bad_duration));
}

}  // namespace tidewave::hls
