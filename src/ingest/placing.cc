#include "ingest/placing.h"

#include <algorithm>

#include "ingest/feeds.h"
#include "ingest/limits.h"

namespace tidewave::ingest {
namespace {

// What places a feed that is new to a run.
struct Newcomer {
  Sequence first = 0;
  Duration listed{};
  Duration segment{};
  std::optional<WallTime> end_date;
  UploadTime sent{};
  std::optional<std::uint64_t> piece;  // Of its last segment.
};

std::optional<WallTime> end_date_of(const MediaPlaylist& playlist) {
  const ListedSegment& last = playlist.segments.back();
  return last.date ? std::optional(*last.date + last.duration) : std::nullopt;
}

// The feed by which to place another: a live one whose own place is known, and that lags least. Subtitles may
// be far ahead of all the rest, so variants come first.
const Feed* leader_of(const ChannelDraft& channel, const Run& run, const Feed& placed, bool needs_date) {
  UploadTime newest = kLongAgo;
  for (const auto& [path, feed] : run.feeds) {
    if (&feed != &placed && feed.high != kNoPosition) newest = std::max(newest, feed.made);
  }
  const Feed* best = nullptr;
  std::tuple<bool, bool, bool, Duration> best_rank;
  for (const auto& [path, feed] : run.feeds) {
    if (&feed == &placed || feed.high == kNoPosition || (needs_date && !feed.end_date)) continue;
    const Track* track = find_note(channel.tracks, path);
    const std::tuple rank(feed.made + feed.target + kPatience >= newest, !feed.by_arrival,
                          track != nullptr && !track->is_alternative, feed.end - feed.made);
    if (best == nullptr || rank > best_rank) std::tie(best, best_rank) = std::tuple(&feed, rank);
  }
  return best;
}

Duration live_end(const Feed& leader, UploadTime time) {
  return leader.end + (time - leader.made);
}

std::optional<Duration> dated_end(const Feed* leader, std::optional<WallTime> date) {
  if (leader == nullptr || !leader->end_date || !date) return std::nullopt;
  return leader->end + (*date - *leader->end_date);
}

// Dates may jump at a discontinuity, so one that lags goes by what the others had at its own date.
std::optional<Duration> end_by_history(const ChannelDraft& channel, const Run& run, const Feed& placed,
                                       const Newcomer& it) {
  if (!it.end_date || !it.piece) return std::nullopt;
  const auto ends_in = [&](std::optional<WallTime> date, Duration length) {
    return date && *it.end_date > *date + kTolerance && *it.end_date <= *date + length + kTolerance;
  };
  for (const auto& [path, feed] : run.feeds) {
    for (const auto& [position, cell] : feed.cells) {
      if (&feed != &placed && !feed.by_arrival && cell.segment.piece == it.piece &&
          ends_in(cell.segment.date, cell.segment.duration))
        return cell.start + (*it.end_date - cell.segment.date.value_or(WallTime()));
    }
  }
  for (const auto& [id, family] : channel.families) {
    for (const Row& row : family.rows) {
      if (row.run != run.id || !ends_in(row.date, row.duration)) continue;
      const auto period = std::ranges::find(channel.note.periods, row.period, &Period::id);
      if (period != channel.note.periods.end() && period->piece == it.piece &&
          !is_placed_by_arrival(channel, run, id))
        return row.start + (*it.end_date - row.date.value_or(WallTime()));
    }
  }
  return std::nullopt;
}

Placing place_newcomer(const ChannelDraft& channel, const Run& run, const Feed& feed, const Newcomer& it) {
  const Feed* leader = leader_of(channel, run, feed, false);
  if (leader == nullptr) return {it.listed};
  const Duration by_arrival = live_end(*leader, it.sent);
  const bool counts_from_start = it.first == run.first_sequence && !feed.own_numbers;
  const Feed* dated = leader_of(channel, run, feed, true);
  std::optional<Duration> end = dated_end(dated, it.end_date);
  if (const auto earlier = end_by_history(channel, run, feed, it); end && earlier && !dated->by_arrival)
    end = earlier;
  if (end) {
    // Each rendition's dates may come from its own reading of the clock.
    Duration shortest = it.segment;
    for (const auto& [path, other] : run.feeds)
      shortest = other.end_date ? std::min(shortest, other.segment) : shortest;
    if (counts_from_start && std::chrono::abs(*end - it.listed) < shortest / 2) return {it.listed};
    // Dates that are further apart are not from one clock, or have jumped.
    if (std::chrono::abs(*end - by_arrival) <= kMostLag) return {*end, dated->by_arrival};
  }
  // Renditions may also be sent one after the other, faster than real time.
  const Duration late_by = std::min(by_arrival - it.listed, it.sent - run.first_listed);
  return counts_from_start && late_by <= kPatience ? Placing{it.listed} : Placing{by_arrival, true};
}

// For a playlist that begins where the last one ended, or earlier.
Placing place_sequel(const ChannelDraft& channel, const Run& run, const Feed& feed,
                     const MediaPlaylist& playlist, UploadTime sent) {
  const Duration added = duration_from(playlist, feed.high + feed.shift + 1);
  const Duration end = feed.end + added;
  const auto date = end_date_of(playlist);
  // Dates may jump at a discontinuity, also for one that lags. It has then not been silent.
  const bool has_jumped =
      last_tag(playlist) > feed.high + feed.shift && sent < feed.made + added + feed.segment / 2;
  if (date && feed.end_date && !has_jumped && *date - *feed.end_date > added + feed.segment / 2) {
    const Feed* leader = leader_of(channel, run, feed, true);
    const Duration dated = dated_end(leader, date).value_or(end);
    // Unless the others have gone on without it, it is the dates of all that have jumped.
    if (dated > end + feed.segment / 2 && leader->end > feed.end + kTolerance &&
        dated <= live_end(*leader, sent) + kPatience)
      return {dated, leader->by_arrival, true};
  }
  return {end, feed.by_arrival};
}

// For one that comes after playlists that were lost.
Placing place_after_loss(const Feed& feed, const MediaPlaylist& playlist, UploadTime sent) {
  const Duration listed = duration_from(playlist, playlist.first);
  if (const auto end = dated_end(&feed, end_date_of(playlist));
      end && *end > feed.end + listed && *end <= live_end(feed, sent) + kMostLag)
    return {*end, feed.by_arrival};
  return {feed.end + std::max(sent - feed.made, listed + feed.segment), true};
}

}  // namespace

Placing place_playlist(const ChannelDraft& channel, const Run& run, const Feed& feed,
                       const MediaPlaylist& playlist, UploadTime sent) {
  if (feed.high == kNoPosition) {
    return place_newcomer(channel, run, feed,
                          {playlist.first, duration_from(playlist, playlist.first), longest_segment(playlist),
                           end_date_of(playlist), sent, playlist.segments.back().piece});
  }
  const Sequence unlisted = feed.high + feed.shift + 1;
  if (playlist.next() <= unlisted)
    return {feed.end - std::min<Sequence>(unlisted - playlist.next(), kMostAwaited) * feed.segment};
  return playlist.first <= unlisted ? place_sequel(channel, run, feed, playlist, sent)
                                    : place_after_loss(feed, playlist, sent);
}

void note_placing(Feed& feed, const Placing& placing, const MediaPlaylist& playlist, UploadTime sent) {
  feed.estimated |= playlist.first > feed.high + feed.shift + 1;
  feed.end = placing.end;
  feed.end_date = end_date_of(playlist);
  feed.by_arrival = placing.by_arrival;
  feed.zero = std::min(feed.zero, sent - placing.end);
}

void place_in(const ChannelDraft& channel, const Run& run, Feed& feed, Sequence first) {
  const Placing placing =
      place_newcomer(channel, run, feed, {first, feed.end, feed.segment, feed.end_date, feed.made});
  move_in_time(feed, placing.end - feed.end);
  feed.by_arrival = placing.by_arrival;
}

Duration live_end(const ChannelDraft& channel, const Run& run, const Feed& feed) {
  const Feed* leader = leader_of(channel, run, feed, false);
  return leader == nullptr ? feed.end : live_end(*leader, feed.made);
}

// A track that drifts does so little by little. A jump comes from playlists that were lost.
bool is_guess(const Feed& feed, const Cell& cell, const Row& row) {
  return feed.estimated || row.estimated || std::chrono::abs(cell.start - row.start) > 2 * kTolerance;
}

// Each rendition's dates may come from its own reading of the clock.
bool has_other_date(const Cell& cell, const Row& row) {
  return cell.segment.date && row.date &&
         std::chrono::abs(*cell.segment.date - *row.date) > std::max(row.duration / 2, kTolerance);
}

bool fits(const Feed& feed, const Cell& cell, const Row& row) {
  const Duration error =
      is_guess(feed, cell, row) ? cell.segment.duration - row.duration : cell.end() - row.end();
  // A last segment may be cut short.
  return !has_other_date(cell, row) && (row.last || error <= kTolerance) &&
         (cell.last || error >= -kTolerance);
}

void move_in_time(Feed& feed, Duration by) {
  feed.end += by;
  feed.zero -= by;
  for (auto& [position, cell] : feed.cells) cell.start += by;
}

void move_in_time(ChannelDraft& channel, Run& run, Family& family, Duration by) {
  for (auto& [path, feed] : run.feeds) {
    if (channel.tracks.at(path).family == family.id) move_in_time(feed, by);
  }
  for (Row& row : family.rows) row.start += row.run == run.id ? by : 0s;
  family.reach += by;
}

bool is_placed_by_arrival(const ChannelDraft& channel, const Run& run, FamilyId family) {
  return std::ranges::all_of(run.feeds, [&](const auto& each) {
    const Track* track = find_note(channel.tracks, each.first);
    return each.second.by_arrival || track == nullptr || track->family != family;
  });
}

}  // namespace tidewave::ingest
