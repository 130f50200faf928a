#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>

#include "base/text.h"
#include "hls/date.h"
#include "hls/parse.h"
#include "ingest/limits.h"
#include "ingest/read_playlist.h"

namespace tidewave::ingest {
namespace {

using timeline::Format;

// These describe the packager's playlist, not the media. Viewers' playlists say their own.
constexpr std::array kSuperseded = {"EXT-X-VERSION", "EXT-X-PLAYLIST-TYPE",  "EXT-X-ALLOW-CACHE",
                                    "EXT-X-START",   "EXT-X-SERVER-CONTROL", "EXT-X-INDEPENDENT-SEGMENTS",
                                    "EXT-X-BITRATE"};

constexpr std::array kAdMarkers = {"EXT-X-CUE-OUT",
                                   "EXT-X-CUE-OUT-CONT",
                                   "EXT-X-CUE-IN",
                                   "EXT-X-CUE",
                                   "EXT-X-CUE-SPAN",
                                   "EXT-X-SCTE35",
                                   "EXT-OATCLS-SCTE35",
                                   "EXT-X-ASSET",
                                   "EXT-X-SPLICEPOINT-SCTE35",
                                   "EXT-X-PLACEMENT-OPPORTUNITY"};

// How long a date range that gives no end is taken to last, unless a later tag ends it.
constexpr Duration kOpenRange = 1h;
constexpr Duration kLongestRange = 24h * 365;
constexpr Duration kLongestTarget = 60s;

Format format_of(std::string_view path, bool has_init) {
  static const std::map<std::string, Format, std::less<>> by_extension = {
      {".ts", Format::kTs},   {".aac", Format::kAac}, {".ac3", Format::kAc3},   {".ec3", Format::kEc3},
      {".mp3", Format::kMp3}, {".vtt", Format::kVtt}, {".webvtt", Format::kVtt}};
  const auto known = by_extension.find(extension_of(path));
  if (known != by_extension.end()) return known->second;
  return has_init ? Format::kMp4 : Format::kTs;
}

std::string line_of(const hls::Tag& tag) {
  return fmt::format("#{}{}{}", tag.name, tag.value.empty() ? "" : ":", tag.value);
}

Result<WallTime> end_of_range(const hls::Attributes& range, WallTime segment_date) {
  if (const auto end = range.find("END-DATE")) return hls::parse_date(*end);
  const auto start_text = range.find("START-DATE");
  auto start = start_text ? hls::parse_date(*start_text) : segment_date;
  if (!start) return start;
  for (const char* name : {"DURATION", "PLANNED-DURATION"}) {
    const auto text = range.find(name);
    if (!text) continue;
    const auto seconds = parse_number<double>(*text);
    if (!seconds || !(*seconds >= 0 && *seconds <= to_seconds(kLongestRange)))
      return fail("{} is no duration", name);
    return *start + from_seconds(*seconds);
  }
  const bool is_instant = range.find("SCTE35-IN") || range.find("SCTE35-CMD");
  return is_instant ? std::max(*start, segment_date) : *start + kOpenRange;
}

std::size_t weight_of(const std::vector<ListedKey>& keys) {
  std::size_t weight = 0;
  for (const ListedKey& key : keys) weight += sizeof(key) + key.attributes.size() + key.path.size();
  return weight;
}

std::size_t weight_of(const ListedSegment& segment) {
  std::size_t weight = sizeof(segment) + segment.path.size() + segment.init_path.size() +
                       weight_of(segment.init_keys) + weight_of(segment.keys);
  for (const timeline::Marker& marker : segment.markers)
    weight += sizeof(marker) + marker.line.size() + marker.id.size();
  return weight;
}

// Walks a playlist from the top, keeping what is in force.
class ListingReader {
 public:
  ListingReader(const hls::MediaPlaylist& playlist, const Source& source)
      : playlist_(playlist), source_(source) {}

  Result<std::vector<ListedSegment>> read() {
    std::vector<ListedSegment> segments;
    auto tag = playlist_.other_tags.begin();
    // Tags after the last segment are checked now, and passed on when their segment is listed.
    for (std::size_t index = 0; index <= playlist_.segments.size(); ++index) {
      const hls::Segment* segment = index < playlist_.segments.size() ? &playlist_.segments[index] : nullptr;
      if (const auto dated = segment ? read_date(*segment) : Result<>(); !dated) return fail(dated.error());
      for (; tag != playlist_.other_tags.end() && tag->before == index; ++tag) {
        if (const auto taken = read_tag(*tag); !taken)
          return fail("{:.64}: {}", tag->name, taken.error().message);
      }
      if (segment == nullptr) break;
      auto listed = read_segment(*segment);
      if (!listed) return fail("segment {}: {}", segment->number, listed.error().message);
      if (const auto borne = bear(weight_of(*listed)); !borne) return fail(borne.error());
      segments.push_back(std::move(*listed));
    }
    return segments;
  }

 private:
  struct KeyInForce {
    ListedKey key;
    bool iv_is_sequence = false;
  };

  Result<> bear(std::size_t weight) {
    weight_ += weight;
    if (weight_ <= kHeaviestListing) return {};
    return fail("with each segment's keys written out, the playlist is over {} MiB: list fewer segments",
                kHeaviestListing >> 20);
  }

  Result<> read_date(const hls::Segment& segment) {
    if (segment.discontinuity) date_.reset();
    if (segment.date.empty()) return {};
    return hls::parse_date(segment.date).map([&](WallTime date) { date_ = date; });
  }

  Result<ListedSegment> read_segment(const hls::Segment& segment) {
    auto path = source_.find_uploaded(segment.uri);
    if (!path) return fail(path.error());
    ListedSegment listed{.path = *path,
                         .format = format_of(*path, !init_path_.empty()),
                         .duration = segment.duration,
                         .date = date_,
                         .discontinuity = segment.discontinuity,
                         .init_path = init_path_,
                         .init_keys = init_keys_,
                         .keys = keys_at(segment.number),
                         .markers = std::exchange(markers_, {})};
    if (date_) *date_ += segment.duration;
    return listed;
  }

  // Viewers see other numbers than the packager's, so an IV that was the number has to be written out.
  std::vector<ListedKey> keys_at(std::uint64_t sequence) const {
    std::vector<ListedKey> all;
    for (const auto& [format, in_force] : keys_) {
      all.push_back(in_force.key);
      if (in_force.iv_is_sequence) all.back().attributes += fmt::format(",IV=0x{:032X}", sequence);
    }
    return all;
  }

  Result<> read_tag(const hls::Tag& tag) {
    const auto is = [&](std::string_view name) { return name == tag.name; };
    if (std::ranges::any_of(kSuperseded, is)) return {};
    if (std::ranges::any_of(kAdMarkers, is)) return add_marker({line_of(tag)});
    if (!is("EXT-X-KEY") && !is("EXT-X-MAP") && !is("EXT-X-DATERANGE"))
      return fail("this tag is not supported");
    const auto attributes = hls::Attributes::parse(tag.value);
    if (!attributes) return fail(attributes.error());
    if (is("EXT-X-KEY")) return read_key(*attributes);
    if (is("EXT-X-MAP")) return read_map(*attributes);
    return read_date_range(tag, *attributes);
  }

  Result<> add_marker(timeline::Marker marker) {
    if (markers_.size() == kMostMarkers)
      return fail("more than {} markers stand before a segment", kMostMarkers);
    return source_.check_public(marker.line).map([&] { markers_.push_back(std::move(marker)); });
  }

  Result<> read_date_range(const hls::Tag& tag, const hls::Attributes& range) {
    const auto id = range.find("ID");
    if (!id) return fail("it has no ID");
    if (++date_ranges_ > kMostDateRanges) return fail("a playlist may have {} of these", kMostDateRanges);
    const auto has_date = [](const hls::Segment& segment) { return !segment.date.empty(); };
    if (!playlist_.segments.empty() && !date_ && std::ranges::none_of(playlist_.segments, has_date)) {
      return fail("it needs EXT-X-PROGRAM-DATE-TIME in the playlist");
    }
    return end_of_range(range, date_.value_or(WallTime())).and_then([&](WallTime until) {
      return add_marker({line_of(tag), until, std::string(*id)});
    });
  }

  Result<> read_map(const hls::Attributes& map) {
    return source_.find_uploaded(map.find("URI").value_or("")).and_then([&](std::string path) {
      init_path_ = std::move(path);
      init_keys_.clear();
      for (const auto& [format, in_force] : keys_) init_keys_.push_back(in_force.key);
      return bear(weight_of(init_keys_));
    });
  }

  Result<> read_key(const hls::Attributes& key) {
    const auto method = key.find("METHOD");
    const auto uri = key.find("URI");
    if (method == "NONE") {
      keys_.clear();
      return {};
    }
    if (!method || !uri) return fail("it needs METHOD and URI");
    const auto path =
        uri->starts_with("data:") || uri->starts_with("skd:") ? std::nullopt : source_.find(*uri);
    if (!path) return fail(path.error());
    if (!*path && uri->starts_with('/')) return fail("its URI is neither in this channel nor a whole URL");

    std::vector<std::string_view> kept;
    for (const hls::Attribute& attribute : key.all) {
      if (attribute.name != "URI" || !*path) kept.push_back(attribute.text);
    }
    const std::string attributes = fmt::format("{}", fmt::join(kept, ","));
    const std::string_view format = key.find("KEYFORMAT").value_or("identity");
    const bool has_iv =
        method == "AES-128" || (method == "SAMPLE-AES" && format == "identity" && init_path_.empty());
    keys_[format] = {{attributes, path->value_or("")}, has_iv && !key.find("IV")};
    if (keys_.size() > kMostKeys) return fail("more than {} key formats are in force", kMostKeys);
    return source_.check_public(attributes);
  }

  const hls::MediaPlaylist& playlist_;
  const Source& source_;
  std::optional<WallTime> date_;  // Of the next segment.
  std::map<std::string_view, KeyInForce> keys_;
  std::string init_path_;
  std::vector<ListedKey> init_keys_;
  std::vector<timeline::Marker> markers_;
  std::size_t date_ranges_ = 0;
  std::size_t weight_ = 0;
};

timeline::Policy policy_of(const ChannelSettings& settings, Duration packagers_target) {
  const Duration target = settings.target_duration > 0s ? settings.target_duration : packagers_target;
  return {
      .delta = settings.delta,
      .target_duration = static_cast<std::uint32_t>(
          std::chrono::ceil<std::chrono::seconds>(std::clamp<Duration>(target, 1s, kLongestTarget)).count()),
      .live_window = settings.live_window,
      .rewind_window = settings.rewind_window,
      .retention = settings.retention,
      .hold_back = settings.hold_back,
      .format = settings.format};
}

}  // namespace

std::size_t weight_of(const Listing& listing) {
  std::size_t weight = 0;
  for (const ListedSegment& segment : listing.segments) weight += weight_of(segment);
  return weight;
}

Result<Listing> read_listing(std::string_view text, const Source& source, const ChannelSettings& settings) {
  const auto playlist = hls::parse_media(text);
  if (!playlist) return fail(playlist.error());
  if (playlist->skipped > 0) return fail("EXT-X-SKIP: this tag is not supported");
  return ListingReader(*playlist, source).read().map([&](std::vector<ListedSegment> segments) {
    return Listing{.path = source.location.path,
                   .first = static_cast<Sequence>(playlist->media_sequence),
                   .segments = std::move(segments),
                   .ended = playlist->ended,
                   .policy = policy_of(settings, playlist->target_duration),
                   .operator_ends = settings.operator_ends};
  });
}

}  // namespace tidewave::ingest
