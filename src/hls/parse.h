// Reads HLS playlists. Results are views of the text, which must outlive them.
//
// CRLF, a byte order mark, blank lines and comments are accepted. Tags that the parser does not interpret are
// handed on in `other_tags`, so that the caller decides what it supports. Errors name the line.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "hls/attributes.h"

namespace tidewave::hls {

struct Tag {
  std::string_view name;   // Such as "EXT-X-KEY".
  std::string_view value;  // What follows the colon.
  std::size_t before = 0;  // The index of the segment or variant that follows, which may not exist yet.
};

struct Segment {
  std::uint64_t number = 0;                // The media sequence number.
  std::uint64_t discontinuity_number = 0;  // Counts this segment's own discontinuity.
  Duration duration{};
  std::string_view uri;
  std::string_view map_uri;  // Of the EXT-X-MAP in force, or empty.
  std::string_view date;     // Its own EXT-X-PROGRAM-DATE-TIME, or empty.
  bool discontinuity = false;
  bool gap = false;
  bool has_bad_duration = false;  // Then `duration` is zero.
};

struct MediaPlaylist {
  Duration target_duration{};
  std::uint64_t media_sequence = 0;
  std::uint64_t discontinuity_sequence = 0;
  std::uint64_t skipped = 0;  // The segments that a delta update leaves out before `segments`.
  std::vector<Segment> segments;
  bool ended = false;
  std::vector<Tag> other_tags;  // EXT-X-MAP too, as its place among the EXT-X-KEY tags matters.
  std::size_t head_tags =
      0;  // How many of `other_tags` are in the playlist's header, and so belong to no segment.

  // The number that the next segment will have.
  std::uint64_t next_number() const { return media_sequence + skipped + segments.size(); }
};

struct Variant {
  std::uint64_t bandwidth = 0;
  std::string_view uri;
  Attributes attributes;
};

// An EXT-X-MEDIA tag.
struct Rendition {
  std::string_view type;
  std::string_view group;
  std::string_view uri;  // Empty if the media is inside the variants.
  Attributes attributes;
};

struct MasterPlaylist {
  std::vector<Variant> variants;
  std::vector<Rendition> renditions;
  std::vector<Tag> other_tags;
};

// Whether a line has this tag, such as "EXT-X-I-FRAMES-ONLY". The text need not be a valid playlist.
bool has_tag(std::string_view text, std::string_view name);
// Whether the bytes begin as a playlist does.
bool is_playlist(std::string_view bytes);
bool is_master(std::string_view text);
// Whether it is a playlist with no variant, and with no sign of being a media playlist.
bool is_empty_master(std::string_view text);
Result<MasterPlaylist> parse_master(std::string_view text);
// What becomes of an EXTINF or EXT-X-TARGETDURATION that is no number of seconds up to a day.
enum class BadDuration : std::uint8_t { kIsAnError, kIsZero };
// A byte range is an error: ignoring it would give the wrong bytes.
Result<MediaPlaylist> parse_media(std::string_view text, BadDuration bad_duration = BadDuration::kIsAnError);

}  // namespace tidewave::hls
