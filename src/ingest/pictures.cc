#include "ingest/pictures.h"

#include <algorithm>

#include "ingest/families.h"
#include "ingest/limits.h"

namespace tidewave::ingest {
namespace {

bool have_stopped_before_rows(ChannelDraft& channel) {
  const Run* air = channel.air();
  const StreamClock silent_at = air == nullptr ? kNever : pictures_silent_at(channel, *air);
  return silent_at + kSlack < channel.note.silent_at && channel.reached(silent_at);
}

}  // namespace

StreamClock pictures_silent_at(const ChannelDraft& channel, const Run& run) {
  const auto is_alternative = [&](const auto& each) { return channel.tracks.at(each.first).is_alternative; };
  if (!run.heard || std::ranges::none_of(run.feeds, is_alternative)) return kNever;
  const bool has_none = lacks_variants(channel, run);
  StreamClock due = kLongAgo;
  for (const auto& [path, track] : channel.tracks) {
    if (track.is_alternative) continue;
    if (const Feed* feed = find_note(run.feeds, path)) due = std::max(due, feed->fed + feed->target);
    if (has_none) due = std::max(due, first_playlist_due(channel, run, path));
  }
  return due == kLongAgo ? kNever : due + kSilence;
}

bool has_only_sound(const ChannelDraft& channel, const Run& run, FamilyId family, Position from) {
  return pictures_silent_at(channel, run) <= channel.now() &&
         std::ranges::none_of(run.feeds, [&](const auto& each) {
           const Track& track = channel.tracks.at(each.first);
           return !track.is_alternative && track.family == family && each.second.high >= from;
         });
}

bool has_fallen_silent(ChannelDraft& channel) {
  return channel.reached(channel.note.silent_at) || have_stopped_before_rows(channel);
}

UploadTime last_made(ChannelDraft& channel) {
  if (!have_stopped_before_rows(channel)) return channel.note.made_by;
  const Run& air = *channel.air();
  UploadTime made = air.first_listed;
  for (const auto& [path, feed] : air.feeds) {
    if (!channel.tracks.at(path).is_alternative) made = std::max(made, feed.made);
  }
  return std::min(made, channel.note.made_by);
}

}  // namespace tidewave::ingest
