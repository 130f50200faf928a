// How playlists show a number for which a track has no bytes, so that every real player gets past it.
// Each answer is final by the time that the gap is listed. In the first format, a gap is listed at
// once, with EXT-X-GAP, and its URL gives nothing.
#pragma once

#include <optional>
#include <string>

#include "timeline/names.h"

namespace tidewave::timeline {

// How many gaps in a row repeated_for() fills. No gap's text depends on a slot further back.
inline constexpr Number kMostRepeats = 3;
// No playlist's text depends on a slot more than so many numbers before its window, or after its end.
inline constexpr Number kPlaylistContext = 12;

// One past the last number that the track's playlist may list. Shaka Player stops for good at an EXT-X-GAP
// that nothing follows, so a few wait for the next segment, unless the packager declared them. So does a
// closing segment. With `before`, later slots do not count.
Number listable_end(const Event& event, TrackId track, std::optional<Number> before = {});

// Where it ended before the entry of the log that brought this number. The track must have the number.
Number listable_end_before(const Event& event, TrackId track, Number number);

// What a playlist lists at a number.
struct Shown {
  Object object;
  bool marked = false;  // With EXT-X-GAP.
  // Its bytes are not stored: see gap_body(). ffmpeg and GStreamer ignore the mark, and an error stops
  // GStreamer.
  bool is_filler = false;
};

// Whether a gap just before a discontinuity is shown as the last segment again. GStreamer freezes at such a
// gap, and Chromium's player loses sync.
enum class Repeats : std::uint8_t { kNever, kAlways, kIfChromiumCan };

// The track must have the number.
Shown shown_at(const Event& event, TrackId track, Number number, Repeats repeats = Repeats::kNever);

// A stand-in with an `own_decoding`, as the gap that it is to players that keep their first init segment.
Slot as_gap(Slot stand_in, TrackId track);
Shown shown_as_gap(const Slot& gap);

// For Chromium's player, which gives a gap no time: the number of the segment to list again in its place, if
// one is near and it can play that twice.
std::optional<Number> repeated_for(const Track& track, Number gap);

// Whether a gap after this slot can be silence: a silent frame is known, and needs no key.
bool takes_silence(const Slot& last);
// The slot must take it.
Silence silence_after(const Slot& last, const media::Timing& timing);

// None if the name is not that of a gap's filler.
std::optional<std::string> gap_body(const Event& event, const ObjectName& name);

}  // namespace tidewave::timeline
