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

}  // namespace

MediaPlaylist on_clock_of(Run& run, RouteId route, MediaPlaylist playlist) {
  FeedClock& clock = run.feeds.at(playlist.path).clock;
  // Renditions are lined up by their dates, so a new one must not follow whichever copy brings it first.
  for (const auto& [path, other] : run.feeds) {
    const Duration* offset = clock.date ? nullptr : find_note(other.clock.offsets, route);
    if (offset != nullptr) clock.offsets[route] = *offset;
  }
  const Duration* known = find_note(clock.offsets, route);
  Duration offset = known == nullptr ? 0s : *known;
  if (const std::optional<Duration> shown = offset_of(clock, playlist)) {
    const bool overlaps = playlist.first <= clock.sequence && clock.sequence < playlist.next();
    const bool copies_differ =
        overlaps && route != clock.route && std::chrono::abs(*shown - offset) > kJitter;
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
    clock = {playlist.next() - 1, playlist.segments.back().date, route, std::move(clock.offsets)};
  return playlist;
}

}  // namespace tidewave::ingest
