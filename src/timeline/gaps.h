// How playlists show a number for which a track has no bytes, so that every real player gets past it.
// Each answer is final by the time that the gap is listed.
#pragma once

#include <optional>
#include <string_view>

#include "timeline/names.h"

namespace tidewave::timeline {

// One past the last number that the track's playlist may list. Shaka Player stops for good at an EXT-X-GAP
// that nothing follows, so a few wait for the next segment.
Number listable_end(const Track& track);

// The segment that is listed a second time in place of a gap, if any: a restart that leaves a track one
// segment short would put sound and picture apart for good in Chromium's player, which plays no gap's time.
std::optional<Object> repeated_at(const Event& event, TrackId track, Number number);

// Whether it takes an EXT-X-GAP. Subtitles do not: a segment with no cues says the same to every player.
bool is_marked_gap(const Slot& slot);

// What a request for a gap gets. ffmpeg and GStreamer ignore the mark, and an error stops GStreamer.
// None if the name is no gap's.
std::optional<std::string_view> gap_body(const Event& event, const ObjectName& name);

}  // namespace tidewave::timeline
