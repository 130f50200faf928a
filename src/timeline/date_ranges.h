// Keeps an EXT-X-DATERANGE in playlists for as long as it applies, which may be long after its segment.
//
// A range stays while the playlist's first segment begins before the newest `until` of its ID. The packager's
// reader renews one with no known end by sending the same line with a later `until`.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "timeline/event.h"

namespace tidewave::timeline {

// Notes the date ranges among the markers of the track's next slot, and removes those that it has had.
void note_date_ranges(Track& track, std::vector<Marker>& markers);
// Adds the date ranges that the track renewed at this number, which its slot does not show.
void add_renewals(const Track& track, Number number, std::vector<Marker>& markers);
// Forgets those that no playlist of the track can show any more.
void trim_date_ranges(const Event& event, Track& track);
// Those that may be forgotten with the track's slots below `next`, whatever is added until then.
DateRanges date_ranges_ending_before(const Track& track, Number next);
// Each of them once, in the order in which their track had them.
DateRanges merged(std::vector<const DateRange*> ranges);

// The numbers of a playlist: [first, next), of which a delta update skips those below `shown`.
struct Stretch {
  Number first = 0;
  Number shown = 0;
  Number next = 0;
  std::optional<WallTime> date;  // Of `first`.
};

// The lines that stand before all entries: ranges that have outlasted their segment, and skipped ones.
std::vector<std::string_view> leading_date_ranges(const Event& event, TrackId track, const Stretch& listed);
// The lines that stand before the end marker of a playlist whose entries end before `next`.
std::vector<std::string_view> trailing_date_ranges(const Track& track, Number next);

}  // namespace tidewave::timeline
