#include "timeline/date_ranges.h"

#include <algorithm>
#include <map>
#include <set>

namespace tidewave::timeline {
namespace {

constexpr std::size_t kMostOfTrack = 4096;

// By ID, its newest marker before `next`.
std::map<std::string_view, const DateRange*> newest_before(const DateRanges& ranges, Number next) {
  std::map<std::string_view, const DateRange*> newest;
  for (const DateRange& range : ranges) {
    if (range.number < next) newest[range.marker.id] = &range;
  }
  return newest;
}

bool lasts_past(const DateRange& range, std::optional<WallTime> date) {
  return date && date < range.marker.until;
}

// With which a playlist may yet begin. Dates may step back.
std::optional<WallTime> earliest_date(const Track& track, Number first,
                                      std::optional<WallTime> earliest = {}) {
  for (Number number = std::max(first, track.first); number < track.next; ++number) {
    const std::optional<WallTime>& date = track.at(number).date;
    if (date && (!earliest || date < earliest)) earliest = date;
  }
  return earliest;
}

// Tells the ranges that a playlist may depend on, if it begins at `first` and `date` or later.
auto is_needed_from(const Track& track, Number first, std::optional<WallTime> date) {
  return [first, date, earlier = newest_before(*track.date_ranges, first),
          latest = newest_before(*track.date_ranges, track.next)](const DateRange& range) {
    if (range.number >= first) return true;
    const DateRange* newest = earlier.at(range.marker.id);
    const bool applies = lasts_past(*newest, date) || latest.at(range.marker.id) != newest;
    return applies && (&range == newest || !range.marker.line.empty());
  };
}

// Drops the IDs that end first, each with all its markers.
void make_room(DateRanges& ranges) {
  struct Range {
    std::optional<WallTime> until;
    std::size_t markers = 0;
  };
  std::map<std::string_view, Range> by_id;
  for (const DateRange& range : ranges) {
    Range& its = by_id[range.marker.id];
    its = {range.marker.until, its.markers + 1};
  }
  std::vector<std::pair<std::string_view, Range>> by_end(by_id.begin(), by_id.end());
  std::ranges::stable_sort(by_end, {}, [](const auto& each) { return each.second.until; });
  std::set<std::string> dropped;
  for (std::size_t left = ranges.size(); const auto& [id, range] : by_end) {
    if (left <= kMostOfTrack) break;
    dropped.emplace(id);
    left -= range.markers;
  }
  std::erase_if(ranges, [&](const DateRange& range) { return dropped.contains(range.marker.id); });
}

}  // namespace

void add_renewals(const Track& track, Number number, std::vector<Marker>& markers) {
  if (!track.date_ranges) return;
  const DateRanges& ranges = *track.date_ranges;
  for (const DateRange& renewal : ranges) {
    if (renewal.number != number || !renewal.marker.line.empty()) continue;
    const auto range = std::ranges::find_if(ranges, [&](const DateRange& each) {
      return each.marker.id == renewal.marker.id && !each.marker.line.empty();
    });
    if (range != ranges.end())
      markers.push_back({range->marker.line, renewal.marker.until, renewal.marker.id});
  }
}

void note_date_ranges(Track& track, std::vector<Marker>& markers) {
  if (std::ranges::none_of(markers, [](const Marker& marker) { return marker.until.has_value(); })) return;
  auto ranges =
      track.date_ranges ? std::make_shared<DateRanges>(*track.date_ranges) : std::make_shared<DateRanges>();
  std::set<std::string> known;
  for (const DateRange& range : *ranges) known.insert(range.marker.line);
  for (std::uint32_t nth = 0; Marker & marker : std::exchange(markers, {})) {
    const bool is_new = !marker.until || known.insert(marker.line).second;
    if (marker.until)
      ranges->push_back({track.next, {is_new ? marker.line : "", marker.until, marker.id}, nth++});
    if (is_new) markers.push_back(std::move(marker));
  }
  if (ranges->size() > kMostOfTrack) make_room(*ranges);
  track.date_ranges = std::move(ranges);
}

void trim_date_ranges(const Event& event, Track& track) {
  if (!track.date_ranges) return;
  // A lowered playlist has another track's dates.
  std::optional<WallTime> date;
  for (const auto& any : event.tracks) date = earliest_date(*any, track.first, date);
  auto kept = std::make_shared<DateRanges>();
  std::ranges::copy_if(*track.date_ranges, std::back_inserter(*kept),
                       is_needed_from(track, track.first, date));
  track.date_ranges = std::move(kept);
}

DateRanges date_ranges_ending_before(const Track& track, Number next) {
  DateRanges ending;
  if (!track.date_ranges) return ending;
  std::ranges::remove_copy_if(*track.date_ranges, std::back_inserter(ending),
                              is_needed_from(track, next, earliest_date(track, next)));
  return ending;
}

DateRanges merged(std::vector<const DateRange*> ranges) {
  std::ranges::stable_sort(ranges, {},
                           [](const DateRange* range) { return std::pair(range->number, range->nth); });
  std::set<std::tuple<Number, std::uint32_t, std::string_view, std::string_view>> seen;
  DateRanges all;
  for (const DateRange* range : ranges) {
    if (seen.emplace(range->number, range->nth, range->marker.id, range->marker.line).second)
      all.push_back(*range);
  }
  return all;
}

std::vector<std::string_view> leading_date_ranges(const Event& event, TrackId track, const Stretch& listed) {
  const auto& ranges = event.tracks[track]->date_ranges;
  if (!ranges) return {};
  const auto newest = newest_before(*ranges, listed.next);
  const auto in_force = [&](const DateRange& range) {
    return lasts_past(*newest.at(range.marker.id), listed.date);
  };
  std::vector<std::string_view> lines;
  for (const DateRange& range : *ranges) {
    const bool leads = range.number < listed.first ? in_force(range) : range.number < listed.shown;
    if (leads && !range.marker.line.empty()) lines.emplace_back(range.marker.line);
  }
  return lines;
}

std::vector<std::string_view> trailing_date_ranges(const Track& track, Number next) {
  if (!track.date_ranges) return {};
  std::vector<std::string_view> lines;
  for (const DateRange& range : *track.date_ranges) {
    if (range.number >= next && !range.marker.line.empty()) lines.emplace_back(range.marker.line);
  }
  return lines;
}

}  // namespace tidewave::timeline
