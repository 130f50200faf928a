#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/text.h"
#include "hls/date.h"
#include "hls/parse.h"
#include "hls/variables.h"
#include "ingest/ledger/notes.h"
#include "ingest/limits.h"
#include "ingest/playlist/read_date_ranges.h"
#include "ingest/playlist/read_playlist.h"
#include "ingest/playlist/read_tags.h"

namespace tidewave::ingest {
namespace {

using timeline::Format;

// These describe the packager's playlist, not the media. Viewers' playlists say their own.
bool is_superseded(std::string_view tag) {
  return is_among(tag,
                  {"EXT-X-VERSION", "EXT-X-PLAYLIST-TYPE", "EXT-X-ALLOW-CACHE", "EXT-X-START",
                   "EXT-X-SERVER-CONTROL", "EXT-X-INDEPENDENT-SEGMENTS", "EXT-X-BITRATE", "EXT-X-DEFINE"});
}

Format format_of(std::string_view path, bool has_init) {
  static const std::map<std::string, Format, std::less<>> by_extension = {
      {".ts", Format::kTs},   {".aac", Format::kAac}, {".ac3", Format::kAc3},   {".ec3", Format::kEc3},
      {".mp3", Format::kMp3}, {".vtt", Format::kVtt}, {".webvtt", Format::kVtt}};
  const auto known = by_extension.find(extension_of(path));
  if (known != by_extension.end()) return known->second;
  return has_init ? Format::kMp4 : Format::kTs;
}

bool is_date_range(const timeline::Marker& marker) {
  return marker.until.has_value();
}

std::size_t weight_of(const std::vector<ListedKey>& keys) {
  std::size_t weight = 0;
  for (const ListedKey& key : keys) weight += sizeof(key) + key.attributes.size() + key.path.size();
  return weight;
}

std::size_t weight_of(const ListedSegment& segment) {
  std::size_t weight = sizeof(segment) + segment.path.size() + segment.init_path.size() +
                       segment.url_path.size() + segment.init_url_path.size() + weight_of(segment.init_keys) +
                       weight_of(segment.keys);
  for (const timeline::Marker& marker : segment.markers)
    weight += sizeof(marker) + marker.line.size() + marker.id.size();
  return weight;
}

// Walks a playlist from the top, keeping what is in force.
class MediaPlaylistReader {
 public:
  MediaPlaylistReader(const hls::MediaPlaylist& playlist, const Source& source, LeftOut& left_out)
      : playlist_(playlist), source_(source), left_out_(left_out) {}

  Result<std::vector<ListedSegment>> read() {
    std::vector<ListedSegment> segments;
    for (const hls::Segment& segment : playlist_.segments) {
      read_date(segment);
      if (const auto taken = read_tags_before(segments.size()); !taken) return fail(taken.error());
      auto listed = read_segment(segment);
      if (!listed) return fail("segment {}: {}", segment.number, listed.error().message);
      if (const auto borne = bear(weight_of(*listed)); !borne) return fail(borne.error());
      segments.push_back(std::move(*listed));
    }
    if (const auto taken = read_tags_before(segments.size()); !taken) return fail(taken.error());
    if (!segments.empty()) finish_date_ranges(segments);
    return segments;
  }

 private:
  struct KeyInForce {
    ListedKey key;
    bool iv_is_sequence = false;
  };

  Result<> bear(std::size_t weight) {
    weight_ += weight;
    if (weight_ <= kHeaviestPlaylist) return {};
    return fail("with each segment's keys written out, the playlist is over {} MiB: list fewer segments",
                kHeaviestPlaylist >> 20);
  }

  // After a date that cannot be read, the dates go on from the last one.
  void read_date(const hls::Segment& segment) {
    if (segment.discontinuity) date_.reset();
    if (segment.date.empty()) return;
    const auto date = hls::parse_date(segment.date);
    if (!date) return left_out_.add("EXT-X-PROGRAM-DATE-TIME", date.error().message);
    date_ = *date;
  }

  Result<> read_tags_before(std::size_t segment) {
    const auto& tags = playlist_.other_tags;
    for (; next_tag_ < tags.size() && tags[next_tag_].before == segment; ++next_tag_) {
      const hls::Tag& tag = tags[next_tag_];
      if (is_superseded(tag.name)) continue;
      if (tag.name == kAfterHoleTag) {
        after_hole_ = parse_number<std::uint32_t>(tag.value).value_or(0) * 1ms;
        continue;
      }
      if (tag.name != "EXT-X-KEY" && tag.name != "EXT-X-MAP") {
        if (const auto read = read_marker(tag); !read) left_out_.add(tag.name, read.error().message);
        continue;
      }
      const auto read = hls::Attributes::parse(tag.value).and_then([&](const hls::Attributes& attributes) {
        return tag.name == "EXT-X-KEY" ? read_key(attributes) : read_map(attributes);
      });
      if (!read) return fail("{}: {}", tag.name, read.error().message);
    }
    return {};
  }

  // A date range belongs to no segment, and some packagers put all of them last. Other tags that stand there
  // are passed on when their segment is listed.
  void finish_date_ranges(std::vector<ListedSegment>& segments) {
    std::ranges::copy_if(markers_, std::back_inserter(segments.back().markers), is_date_range);
    std::optional<WallTime> live_end;
    for (const ListedSegment& segment : segments) {
      if (segment.date) live_end = *segment.date + segment.duration;
    }
    for (ListedSegment& segment : segments) {
      if (!live_end && std::erase_if(segment.markers, is_date_range) > 0) {
        left_out_.add("EXT-X-DATERANGE", "it needs EXT-X-PROGRAM-DATE-TIME in the playlist");
      }
      for (timeline::Marker& marker : segment.markers) {
        if (live_end && marker.until) marker.until = date_ranges_.until(marker.id, *live_end);
      }
    }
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
                         .markers = std::exchange(markers_, {}),
                         .gap = segment.gap,
                         .piece = segment.discontinuity_number};
    listed.url_path = url_path_of(segment.uri);
    listed.init_url_path = init_url_path_;
    listed.after_hole = std::exchange(after_hole_, 0s);
    if (!listed.url_path.empty()) {
      const std::size_t host_ends = segment.uri.starts_with('/') && !segment.uri.starts_with("//")
                                        ? 0
                                        : segment.uri.find('/', segment.uri.find("//") + 2);
      listed.site = {short_checksum(segment.uri.substr(0, host_ends)),
                     short_checksum(folder_of(listed.url_path))};
    }
    segment_tags_ = 0;
    if (date_) *date_ += segment.duration;
    return listed;
  }

  // Empty unless it is on another host. Folders that no upload can have are left out.
  std::string url_path_of(std::string_view uri) const {
    std::string path = uri.find('/') == std::string_view::npos ? "" : source_.foreign_path(uri);
    const auto is_control = [](unsigned char letter) { return letter < ' '; };
    if (path.size() > kLongestPath || std::ranges::any_of(path, is_control))
      return '/' + std::string(name_of(path));
    return path;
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

  Result<> read_marker(const hls::Tag& tag) {
    if (tag.name == "EXT-X-DATERANGE") {
      if (++date_range_count_ > kMostDateRanges)
        return fail("a playlist may have {} of these", kMostDateRanges);
      return hls::Attributes::parse(tag.value)
          .and_then([&](const hls::Attributes& attributes) {
            return date_ranges_.read(attributes, source_, left_out_);
          })
          .map([&](timeline::Marker marker) { markers_.push_back(std::move(marker)); });
    }
    return segment_tag_line(tag, next_tag_ < playlist_.head_tags, source_)
        .and_then([&](std::string line) -> Result<> {
          if (++segment_tags_ > kMostMarkers)
            return fail("more than {} tags stand before a segment", kMostMarkers);
          markers_.push_back({std::move(line)});
          return {};
        });
  }

  Result<> read_map(const hls::Attributes& map) {
    return source_.find_uploaded(map.find("URI").value_or("")).and_then([&](std::string path) {
      init_path_ = std::move(path);
      init_url_path_ = url_path_of(map.find("URI").value_or(""));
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
    const bool is_for_player = is_among(uri->substr(0, uri->find(':') + 1), {"data:", "skd:", "urn:"});
    const auto path = is_for_player ? std::nullopt : source_.find(*uri);
    if (!path) return fail(path.error());
    if (!*path && uri->starts_with('/')) return fail("its URI is neither in this channel nor a whole URL");

    const auto attributes =
        *path ? public_attributes(key, source_, {}, {"URI"}) : public_attributes(key, source_, {});
    if (!attributes) return fail(attributes.error());
    const std::string_view format = key.find("KEYFORMAT").value_or("identity");
    const bool has_iv = is_among(*method, {"AES-128", "AES-256", "AES-256-CTR"}) ||
                        (method == "SAMPLE-AES" && format == "identity" && init_path_.empty());
    keys_[format] = {{*attributes, path->value_or("")}, has_iv && !key.find("IV")};
    if (keys_.size() > kMostKeys) return fail("more than {} key formats are in force", kMostKeys);
    return {};
  }

  const hls::MediaPlaylist& playlist_;
  const Source& source_;
  LeftOut& left_out_;
  std::size_t next_tag_ = 0;
  std::optional<WallTime> date_;  // Of the next segment.
  Duration after_hole_{};         // Likewise.
  std::map<std::string_view, KeyInForce> keys_;
  std::string init_path_;
  std::string init_url_path_;
  std::vector<ListedKey> init_keys_;
  std::vector<timeline::Marker> markers_;
  std::size_t segment_tags_ = 0;  // Those of `markers_` that are no date ranges.
  DateRangeReader date_ranges_;
  std::size_t date_range_count_ = 0;
  std::size_t weight_ = 0;
};

bool is_unreadable(const ListedSegment& segment) {
  return std::ranges::any_of(segment.keys, [](const ListedKey& key) {
    return key.path.empty() && key.attributes.find("METHOD=AES-") != std::string::npos;
  });
}

// Packagers write such lengths where their timestamps jump. The segment itself is mostly of the usual length.
void mend_durations(hls::MediaPlaylist& playlist, LeftOut& left_out) {
  std::vector<Duration> good;
  for (const hls::Segment& segment : playlist.segments) {
    if (segment.duration > 0s) good.push_back(segment.duration);
  }
  if (!good.empty() && playlist.target_duration == 0s) playlist.target_duration = std::ranges::max(good);
  const auto middle = good.begin() + std::ssize(good) / 2;
  std::ranges::nth_element(good, middle);
  const Duration usual = good.empty() ? std::max<Duration>(playlist.target_duration, 1s) : *middle;
  for (hls::Segment& segment : playlist.segments) {
    if (!segment.has_bad_duration) continue;
    segment.duration = usual;
    left_out.add("EXTINF", "it is no number of seconds up to a day, so the usual length stands for it");
  }
}

timeline::Policy policy_of(const ChannelSettings& settings, Duration packagers_target) {
  const Duration target = settings.target_duration > 0s ? settings.target_duration : packagers_target;
  return {
      .target_duration = static_cast<std::uint32_t>(
          std::chrono::ceil<std::chrono::seconds>(std::clamp<Duration>(target, 1s, timeline::kLongestTarget))
              .count()),
      .live_window = settings.live_window,
      .rewind_window = settings.rewind_window,
      .retention = settings.retention,
      .hold_back = settings.hold_back,
      .awaits_release = settings.awaits_release,
      .part_target = settings.low_latency ? settings.part_target : 0s};
}

}  // namespace

std::size_t weight_of(const MediaPlaylist& playlist) {
  std::size_t weight = 0;
  for (const ListedSegment& segment : playlist.segments) weight += weight_of(segment);
  return weight;
}

void apply_settings(MediaPlaylist& playlist, const ChannelSettings& settings) {
  for (ListedSegment& segment : playlist.segments)
    segment.unreadable = !settings.splice_encrypted && is_unreadable(segment);
  playlist.policy = policy_of(settings, playlist.target_duration);
  playlist.operator_ends = settings.operator_ends;
  playlist.all_sources_end = settings.all_sources_end && !settings.operator_ends;
  playlist.locked_encoders = settings.locked_encoders;
  playlist.sources = settings.sources;
}

static std::optional<Outlook> outlook_of(std::string_view text, bool has_ended) {
  if (hls::has_tag(text, kMayReturnTag)) return Outlook::kMayReturn;
  if (!has_ended) return std::nullopt;
  return hls::has_tag(text, kFinishedTag) ? Outlook::kFinished : Outlook::kEnded;
}

Result<MediaPlaylist> read_media_playlist(std::string_view text, const Source& source,
                                          const ChannelSettings& settings, LeftOut& left_out) {
  for (const char* tag : {"EXT-X-I-FRAMES-ONLY", "EXT-X-IMAGES-ONLY"}) {
    if (!hls::has_tag(text, tag)) continue;
    left_out.add(tag);
    return MediaPlaylist{};
  }
  if (hls::is_empty_master(text)) {
    // Shaka Packager's first master is like that, and the next is not.
    if (!is_from_shaka_packager(text))
      left_out.add(source.location.path,
                   "it names no variant, so a master is made from the media; ffmpeg names only streams that "
                   "have -b:v or -b:a");
    return MediaPlaylist{};
  }
  const auto expanded = hls::expand_variables(text, kLargestPlaylist);
  if (!expanded) return fail(expanded.error());
  auto parsed = hls::parse_media(*expanded, hls::BadDuration::kIsZero);
  if (!parsed) return fail(parsed.error());
  // Positions are differences of these, and must stay above kNoPosition.
  if (parsed->media_sequence > std::uint64_t{1} << 53)
    return fail("EXT-X-MEDIA-SEQUENCE may be at most 2^53");
  if (parsed->skipped > 0) return fail("EXT-X-SKIP: this tag is not supported");
  mend_durations(*parsed, left_out);
  // Some packagers list the segment that they are still making, and give its length in the next playlist.
  const bool is_making =
      !parsed->ended && !parsed->segments.empty() && parsed->segments.back().duration == 0s;
  if (is_making) parsed->segments.pop_back();
  return MediaPlaylistReader(*parsed, source, left_out).read().map([&](std::vector<ListedSegment> segments) {
    MediaPlaylist playlist{.path = source.location.path,
                           .first = static_cast<Sequence>(parsed->media_sequence),
                           .segments = std::move(segments),
                           .ended = parsed->ended,
                           .is_making = is_making,
                           .target_duration = parsed->target_duration,
                           .sender_has_more = hls::has_tag(text, kMoreTag),
                           .outlook = outlook_of(text, parsed->ended)};
    apply_settings(playlist, settings);
    return playlist;
  });
}

}  // namespace tidewave::ingest
