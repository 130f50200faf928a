// What the headers of one upload say. Any bytes are valid: those that are not understood have only a
// checksum.
//
// A Reading is stored and replicated for every upload (base/codec.h), so keep it small.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/tags.h"
#include "media/stream.h"

namespace tidewave::media {

// kFmp4 has fragments, and perhaps a movie header too. kFmp4Init has only the header.
enum class Container : std::uint8_t {
  kUnknown = 0,
  kTs = 1,
  kFmp4 = 2,
  kFmp4Init = 3,
  kPackedAudio = 4,
  kWebVtt = 5
};

// A stream as a PMT or a movie header declares it.
struct Track {
  std::uint32_t id = 0;  // The PID, or the track_ID.
  Stream stream;
  std::uint32_t timescale = 0;
  std::int64_t edit_offset = 0;        // What its edit list adds to every time, in ticks.
  std::uint32_t default_duration = 0;  // Of a sample, from `trex`.
  // Such as "cbcs", if its first sample entry is encrypted. Some of its fragments may be clear.
  std::optional<std::string> scheme;
  // Of sound in fMP4, if one can be written, and the stream alone does not tell it.
  std::optional<SilentFrame> silent_frame;

  bool operator==(const Track&) const = default;

  TIDEWAVE_TAGS(Track, (1, id), (2, stream), (3, timescale), (4, edit_offset), (5, default_duration),
                (6, scheme), (7, silent_frame));
};

// One track's samples in an upload, in that track's ticks.
struct Samples {
  std::uint32_t track = 0;
  std::int64_t start = 0;   // The earliest presentation time, before any edit list.
  std::int64_t length = 0;  // Without those of the default duration.
  std::uint32_t count = 0;
  std::uint32_t of_default_duration = 0;
  std::int64_t longest = 0;  // Of those in `length`.
  // The length of those after the last that is the longest, if it stands out.
  std::optional<std::int64_t> after_longest;

  bool operator==(const Samples&) const = default;

  TIDEWAVE_TAGS(Samples, (1, track), (2, start), (3, length), (4, count), (5, of_default_duration),
                (6, longest), (7, after_longest));
};

Timing timing_of(const Track& track, const Samples& samples);

// Timestamps that skip more than this have a hole or a leap, which players need to be told of.
inline constexpr Duration kLongestStep = 1s;
// Fewer samples do not show what their usual duration is.
inline constexpr std::uint32_t kFewestToCompare = 3;

// Whether a sample of this duration holds such a step. Both durations are in the track's ticks.
bool has_swallowed_hole(std::uint64_t duration, std::uint64_t usual, const Track& track);

struct Reading {
  Container container = Container::kUnknown;
  // Equal for copies of one upload. It skips what packagers change between those: `prft` boxes, and an init
  // segment's creation times and durations.
  std::uint64_t content = 0;
  // Equal for media that a player's demuxer takes as one stream. Zero: unknown, as for a fragment.
  std::uint32_t signature = 0;
  // These two are for describe().
  std::vector<Track> tracks;
  std::vector<Samples> samples;

  bool operator==(const Reading&) const = default;

  TIDEWAVE_TAGS(Reading, (1, container), (2, content), (3, signature), (4, tracks), (5, samples));
};

Reading read(std::string_view upload);

// AES-128 with the right key and the wrong IV garbles only the first 16 bytes. This tells from so many bytes,
// or all if there are fewer, whether the rest is media.
inline constexpr std::size_t kHeadlessProbe = 2048;
bool is_headless_media(std::string_view start);
// Reads such bytes. It gives no content checksum.
Reading read_headless(std::string_view bytes);

// How long a segment plays, without a hole that its longest sample has swallowed. Zero: unknown.
struct Lengths {
  Duration lead{};             // Of the stream that its timing is of.
  Duration longest{};          // Of any video or audio stream.
  bool may_hide_hole = false;  // It has too few samples to tell.
  Duration after_hole{};       // From the end of that hole to its own, with any later holes.

  bool operator==(const Lengths&) const = default;

  TIDEWAVE_TAGS(Lengths, (1, lead), (2, longest), (3, may_hide_hole), (4, after_hole));
};

// All that is known of a segment together with its init segment.
struct Description {
  Container container = Container::kUnknown;
  std::vector<Stream> streams;  // Video first, then audio.
  Timing timing;                // Unknown for WebVTT.
  std::uint32_t frames = 0;     // Of its video.
  Duration edit_offset{};       // How much of its start comes from an edit list, which many players ignore.
  Lengths lengths;

  // MPEG-TS and packed audio count in 33 bits, which wrap after 26.5 hours. For those, this is the timing
  // with as many wraps added or removed as bring its start closest to `expected`.
  Timing timing_near(Duration expected) const;

  bool operator==(const Description&) const = default;

  TIDEWAVE_TAGS(Description, (1, container), (2, streams), (3, timing), (4, frames), (5, edit_offset),
                (6, lengths));
};

// `init` is the reading of the segment's init segment, if it has one.
Description describe(const Reading& segment, const Reading* init = nullptr);

}  // namespace tidewave::media
