#include "ingest/resolve/dates.h"

#include <algorithm>

#include "ingest/limits.h"

namespace tidewave::ingest::resolve {
namespace {

// Copies that differ by less pass as they are.
constexpr Duration kJitter = 500ms;
// A packager may set its clock, but not back by so much.
constexpr Duration kLongestStepBack = 24h;

Duration beyond_jitter(Duration offset) {
  return std::chrono::abs(offset) > kJitter ? offset : 0s;
}

// By an entry that another origin has had.
std::optional<Duration> offset_by_overlap(const ChannelDraft& channel, const Run& run,
                                          const MediaPlaylist& playlist) {
  for (Sequence sequence = playlist.next() - 1; sequence >= playlist.first; --sequence) {
    const ListedSegment& segment = playlist.at(sequence);
    const Use* use =
        channel.name(run.label, segment.path).use_at(run.id, short_checksum(playlist.path), sequence);
    if (use == nullptr || !use->date || !segment.date) continue;
    if (const auto& theirs = run.date_offsets.at(use->origin))
      return beyond_jitter(*use->date + *theirs - *segment.date);
  }
  return std::nullopt;
}

// By where the feed's dates have got to. That is a guess, unless they are off by far.
void follow_step(const UploadedPlaylist& feed, const MediaPlaylist& playlist,
                 std::optional<Duration>& offset) {
  constexpr Sequence kFarthest = kMostAwaited;
  const Sequence nearest = std::clamp(feed.next, playlist.first, playlist.next() - 1);
  const ListedSegment& segment = playlist.at(nearest);
  if (!feed.end_date || !segment.date) return;
  const Duration shown = *feed.end_date +
                         std::clamp(nearest - feed.next, -kFarthest, kFarthest) * segment.duration -
                         *segment.date;
  const Duration known = offset.value_or(0s);
  // Each rendition of such a copy begins again by itself.
  if (known > kLongestStepBack || shown - known > kLongestStepBack) offset = beyond_jitter(shown);
}

}  // namespace

bool compare_clocks(const ChannelDraft& channel, Run& run, const Arrival& arrival,
                    const MediaPlaylist& playlist) {
  const std::optional<WallTime> first = playlist.segments.front().date;
  if (!playlist.segments.back().date) return true;
  std::optional<Duration>& offset = run.date_offsets.at(arrival.stamp.origin);
  if (std::ranges::count(run.date_offsets, std::optional<Duration>()) == kOrigins) {
    offset = 0s;
    run.first_date = first;
  }
  if (!offset) offset = offset_by_overlap(channel, run, playlist);
  if (const UploadedPlaylist* feed = channel.feed(run.id, playlist.path)) {
    follow_step(*feed, playlist, offset);
    return true;
  }
  if (offset || !first || !run.first_date || !run.label.start) return true;
  const Duration shown = beyond_jitter(*run.first_date - *first);
  // It began just when the others did, so dates that say otherwise are from another clock. In a backlog,
  // windows that have slid by different numbers show no beginning.
  const auto begins_alike = [&](const auto& each) { return each.second->first == playlist.first; };
  if (std::ranges::any_of(channel.all<UploadedPlaylist>(feed_key(run.id, "")), begins_alike) &&
      beyond_jitter(arrival.times.sent - playlist.duration_from(playlist.first) - run.began) == 0s)
    offset = shown;
  return offset || shown == 0s;
}

}  // namespace tidewave::ingest::resolve
