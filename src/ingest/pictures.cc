#include "ingest/pictures.h"

#include <algorithm>
#include <utility>

#include "ingest/families.h"
#include "ingest/limits.h"
#include "ingest/master.h"

namespace tidewave::ingest {
namespace {

std::vector<std::pair<const Track*, const Feed*>> picture_feeds(const ChannelDraft& channel, const Run& run) {
  const std::set<const Track*> variants = main_variants(channel, run);
  std::vector<std::pair<const Track*, const Feed*>> feeds;
  for (const auto& [path, feed] : run.feeds) {
    const Track& track = channel.tracks.at(path);
    if (variants.contains(&track)) feeds.emplace_back(&track, &feed);
  }
  return feeds;
}

StreamClock air_silent_at(const ChannelDraft& channel) {
  return channel.air() == nullptr ? kNever : pictures_silent_at(channel, *channel.air());
}

bool have_stopped_before_rows(ChannelDraft& channel) {
  const StreamClock silent_at = air_silent_at(channel);
  return silent_at + kSlack < channel.note.silent_at && channel.reached(silent_at);
}

}  // namespace

StreamClock pictures_silent_at(const ChannelDraft& channel, const Run& run) {
  const auto feeds = picture_feeds(channel, run);
  if (!run.heard || feeds.size() == run.feeds.size()) return kNever;
  StreamClock due = kLongAgo;
  for (const auto& [track, feed] : feeds) due = std::max(due, feed->fed + feed->target);
  if (feeds.empty()) {
    const std::set<const Track*> variants = main_variants(channel, run);
    for (const auto& [path, track] : channel.tracks) {
      if (variants.contains(&track)) due = std::max(due, first_playlist_due(channel, run, path));
    }
  }
  return due == kLongAgo ? kNever : due + kSilence;
}

bool has_only_sound(const ChannelDraft& channel, const Run& run, FamilyId family, Position from) {
  return pictures_silent_at(channel, run) <= channel.now() &&
         air_silent_at(channel) + kPatience > channel.note.silent_at &&
         std::ranges::none_of(picture_feeds(channel, run), [&](const auto& each) {
           return each.first->family == family && each.second->high >= from;
         });
}

// Two encoders of one input are late together. What came before the other's was due may be its last again.
bool has_outlived_pictures(ChannelDraft& channel, const Run& run) {
  return have_stopped_before_rows(channel) &&
         std::ranges::any_of(picture_feeds(channel, run), [&](const auto& each) {
           const Cell* newest = find_note(each.second->cells, each.second->high);
           return newest != nullptr && newest->is_whole() &&
                  newest->listed + kSilence > air_silent_at(channel);
         });
}

void watch_pictures(ChannelDraft& channel) {
  const StreamClock now = channel.now();
  for (auto& [id, run] : channel.runs) {
    if (std::ranges::none_of(run.feeds, [&](const auto& each) { return each.second.fed == now; })) continue;
    const StreamClock before = std::exchange(run.pictures.silent_at, pictures_silent_at(channel, run));
    if (before >= now || run.pictures.silent_at <= now) continue;
    run.pictures.resumed = now;
    run.pictures.overdue = now - before;
  }
}

// Of two encoders that are late together, the one that is ahead goes on first.
bool awaits_late_pictures(ChannelDraft& channel, const Run& run) {
  const Run* air = channel.air();
  const Lateness& own = run.pictures;
  if (air == nullptr || channel.now() > own.resumed + kLongestAwaited) return false;
  StreamClock fed = kLongAgo;
  for (const auto& [track, feed] : picture_feeds(channel, *air)) fed = std::max(fed, feed->fed);
  StreamClock sound_until = kLongAgo;
  for (const auto& [path, feed] : air->feeds) {
    if (!feed.ended && feed.fed > fed) sound_until = std::max(sound_until, feed.due() + kSilence);
  }
  const StreamClock silent_at = air_silent_at(channel);
  return fed <= own.resumed && silent_at != kNever &&
         !channel.reached(
             std::min({silent_at + own.overdue + kPatience, own.resumed + kLongestAwaited, sound_until}));
}

UploadTime last_made(ChannelDraft& channel) {
  if (!have_stopped_before_rows(channel)) return channel.note.made_by;
  UploadTime made = channel.air()->first_listed;
  for (const auto& [track, feed] : picture_feeds(channel, *channel.air())) made = std::max(made, feed->made);
  return std::min(made, channel.note.made_by);
}

}  // namespace tidewave::ingest
