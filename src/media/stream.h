// What a segment holds, and when: the model of the media that ingest, the timeline and manifests share.
//
// These structs are stored and sent (base/codec.h).
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/tags.h"
#include "base/time.h"

namespace tidewave::media {

enum class Kind : std::uint8_t { kVideo = 0, kAudio = 1, kSubtitles = 2 };

// One elementary stream. Zero or empty: it does not apply, or the headers do not tell.
struct Stream {
  Kind kind = Kind::kVideo;
  std::string codec;  // As in RFC 6381. Only its first part, such as "avc1", if the profile was not found.
  std::uint16_t width = 0;
  std::uint16_t height = 0;
  std::uint32_t sample_rate = 0;
  std::uint8_t channels = 0;
  std::string language;  // ISO 639-2.
  // What a long empty edit adds to its segments' Timing, in ticks. DASH players go by the times without it.
  std::int64_t ignored_edit = 0;
  std::string key_id;  // The `default_KID` of Common Encryption, in hexadecimal digits. Empty: it has none.

  // The codec, whatever its profile, level and sample entry: "h264", "hevc", "aac", "mp3", "ac-3" and so on.
  std::string_view codec_family() const;

  // MPEG-TS can declare a stream of which a segment has no frame.
  bool has_profile() const { return codec != "avc1" && codec != "hvc1" && codec != "mp4a"; }

  bool operator==(const Stream&) const = default;

  TIDEWAVE_TAGS(Stream, (1, kind), (2, codec), (3, width), (4, height), (5, sample_rate), (6, channels),
                (7, language), (8, ignored_edit), (9, key_id));
};

bool has_kind(std::span<const Stream> streams, Kind kind);
// Whether both have the same codec families, so that the same decoders play them.
bool same_codecs(std::span<const Stream> some, std::span<const Stream> others);

// A segment's place on its encoder's clock: that of its video, or else of its first audio stream.
struct Timing {
  std::int64_t start = 0;    // The earliest presentation time, in ticks. An edit list can make it negative.
  std::uint32_t length = 0;  // In ticks. Zero: unknown.
  std::uint32_t timescale = 0;  // Ticks a second. Zero: nothing is known.

  bool is_known() const { return timescale != 0; }
  // Both are zero if unknown.
  Duration start_time() const;
  Duration duration() const;

  bool operator==(const Timing&) const = default;

  TIDEWAVE_TAGS(Timing, (1, start), (2, length), (3, timescale));
};

// One frame of sound that decodes to silence.
struct SilentFrame {
  std::string bytes;
  std::uint32_t samples = 0;  // At its stream's rate.
  std::uint32_t padding = 0;  // So many zeros follow the bytes.

  bool operator==(const SilentFrame&) const = default;

  TIDEWAVE_TAGS(SilentFrame, (1, bytes), (2, samples), (3, padding));
};

// What a fragment must agree in with its init segment.
struct MovieTrack {
  std::uint32_t id = 0;
  std::uint32_t timescale = 0;
  std::int64_t edit_offset = 0;             // What its edit list adds to every time, in ticks.
  std::optional<SilentFrame> silent_frame;  // As in Track.
  bool is_protected = false;                // By Common Encryption, unless a fragment says otherwise.

  bool operator==(const MovieTrack&) const = default;

  TIDEWAVE_TAGS(MovieTrack, (1, id), (2, timescale), (3, edit_offset), (4, silent_frame), (5, is_protected));
};

// Ticks of one timescale as the nearest of another. It saturates far enough from overflow for sums to be
// safe.
std::int64_t rescale(std::int64_t ticks, std::uint32_t from, std::uint32_t to);

}  // namespace tidewave::media
