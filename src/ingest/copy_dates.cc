#include "ingest/copy_dates.h"

#include <algorithm>

#include "ingest/limits.h"

namespace tidewave::ingest {
namespace {

// Copies that differ by less pass as they are, so that the dates follow a clock that drifts.
constexpr Duration kJitter = 500ms;
// A packager may set its clock, but not back by so much.
constexpr Duration kLongestStepBack = 24h;

// By how much the playlist's dates lie before the feed's. None if it does not tell.
std::optional<Duration> offset_of(const FeedClock& clock, const MediaPlaylist& playlist) {
  const Sequence nearest = std::clamp(clock.sequence, playlist.first, playlist.next() - 1);
  const ListedSegment& segment = playlist.at(nearest);
  if (!clock.date || !segment.date) return std::nullopt;
  constexpr Sequence kFarthest = kMostAwaited;
  return *clock.date + std::clamp(nearest - clock.sequence, -kFarthest, kFarthest) * segment.duration -
         *segment.date;
}

// Otherwise that offset is a guess, as lengths vary and dates may jump.
bool overlaps(const FeedClock& clock, const MediaPlaylist& playlist) {
  return playlist.first <= clock.sequence && clock.sequence < playlist.next();
}

Duration offset_by(const FeedClock& clock, RouteId route) {
  const Duration* known = find_note(clock.offsets, route);
  return known == nullptr ? 0s : *known;
}

// By how much the playlist's dates lie before the other feed's, if both began with their run.
std::optional<Duration> offset_at_start(const Run& run, const Feed& other, const MediaPlaylist& playlist) {
  const std::optional<WallTime> date = playlist.segments.front().date;
  if (!date || !other.end_date || other.by_arrival || playlist.first != run.first_sequence)
    return std::nullopt;
  return *other.end_date - other.end - *date;
}

// Whether the route may be another copy's than those of the feed, and not another machine's.
bool may_be_copy(const Feed& other, RouteId route) {
  return !other.newest.contains(route) && address_of(other.clock.route) == address_of(route);
}

bool sets_clock(const Feed& feed) {
  return feed.clock.date && !feed.clock.is_loose;
}

// Moves all of the feed's dates, so that this route's have that offset.
void set_offset(Feed& feed, RouteId route, Duration offset) {
  FeedClock& clock = feed.clock;
  const Duration by = offset - offset_by(clock, route);
  if (std::chrono::abs(by) <= kJitter) return;
  clock.offsets.try_emplace(route);
  for (const auto& [each, playlist] : feed.newest) clock.offsets.try_emplace(each);
  for (auto& [each, old] : clock.offsets) old += by;
  if (clock.date) *clock.date += by;
}

// Renditions are lined up by their dates, so a new one must not follow whichever copy brings it first.
void tie_to_run(Run& run, const Arrival& arrival, const MediaPlaylist& playlist) {
  Feed& feed = run.feeds.at(playlist.path);
  const bool is_new = !feed.clock.date;
  if (!is_new && !feed.clock.is_loose) return;
  feed.clock.is_loose = false;
  std::optional<Duration> likely;
  for (const auto& [path, other] : run.feeds) {
    if (&other == &feed || !sets_clock(other)) continue;
    feed.clock.is_loose = !other.newest.contains(arrival.route);
    if (feed.clock.is_loose) {
      // It began just when the other did, so dates that say otherwise are from another clock.
      const UploadTime began = arrival.times.sent - duration_from(playlist, playlist.first);
      if (is_new && !likely && may_be_copy(other, arrival.route) &&
          std::chrono::abs(began - other.zero) <= kJitter)
        likely = offset_at_start(run, other, playlist);
      continue;
    }
    // What the route's dates are off by on the feed's own clock.
    if (const auto shown = offset_of(feed.clock, playlist); shown && !feed.newest.contains(arrival.route)) {
      feed.clock.is_loose = !overlaps(feed.clock, playlist);
      if (feed.clock.is_loose) return;
      feed.clock.offsets[arrival.route] = std::chrono::abs(*shown) > kJitter ? *shown : 0s;
    }
    return set_offset(feed, arrival.route, offset_by(other.clock, arrival.route));
  }
  if (likely) set_offset(feed, arrival.route, *likely);
}

}  // namespace

bool is_clock_unknown(const Run& run, RouteId route, const MediaPlaylist& playlist) {
  if (run.feeds.at(playlist.path).high != kNoPosition || !playlist.segments.back().date) return false;
  bool is_unknown = false;
  for (const auto& [path, other] : run.feeds) {
    if (!sets_clock(other)) continue;
    const std::optional<Duration> offset = offset_at_start(run, other, playlist);
    if (!may_be_copy(other, route) || (offset && std::chrono::abs(*offset) <= kJitter)) return false;
    is_unknown = true;
  }
  return is_unknown;
}

MediaPlaylist on_clock_of(Run& run, const Arrival& arrival, MediaPlaylist playlist) {
  tie_to_run(run, arrival, playlist);
  const RouteId route = arrival.route;
  FeedClock& clock = run.feeds.at(playlist.path).clock;
  const Duration* known = find_note(clock.offsets, route);
  Duration offset = known == nullptr ? 0s : *known;
  if (const std::optional<Duration> shown = offset_of(clock, playlist)) {
    const bool copies_differ =
        overlaps(clock, playlist) && route != clock.route && std::chrono::abs(*shown - offset) > kJitter;
    const bool is_set_right = offset > kLongestStepBack && offset - *shown > kLongestStepBack;
    if (copies_differ || is_set_right || *shown - offset > kLongestStepBack) {
      offset = *shown;
      if (known == nullptr && clock.offsets.size() >= kMostRoutes) clock.offsets.erase(clock.offsets.begin());
      clock.offsets[route] = offset;
    }
  }
  for (ListedSegment& segment : playlist.segments) {
    if (segment.date) *segment.date += offset;
  }
  const bool is_newest = playlist.next() - 1 > clock.sequence || !clock.date;
  if (is_newest)
    clock = {playlist.next() - 1, playlist.segments.back().date, route, std::move(clock.offsets),
             clock.is_loose};
  return playlist;
}

}  // namespace tidewave::ingest
