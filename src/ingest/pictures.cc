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

// A ladder's name begins with its video codecs.
bool has_pictures(const Track& track) {
  return !track.is_alternative && !track.ladder.starts_with('/');
}

StreamClock pictures_silent_at(const ChannelDraft& channel, const Run& run) {
  const auto is_pictures = [&](const auto& each) { return has_pictures(channel.tracks.at(each.first)); };
  if (!run.heard || std::ranges::all_of(run.feeds, is_pictures)) return kNever;
  const bool has_none = lacks_variants(channel, run);
  StreamClock due = kLongAgo;
  for (const auto& [path, track] : channel.tracks) {
    if (!has_pictures(track)) continue;
    if (const Feed* feed = find_note(run.feeds, path)) due = std::max(due, feed->fed + feed->target);
    if (has_none) due = std::max(due, first_playlist_due(channel, run, path));
  }
  return due == kLongAgo ? kNever : due + kSilence;
}

bool has_only_sound(const ChannelDraft& channel, const Run& run, FamilyId family, Position from) {
  return pictures_silent_at(channel, run) <= channel.now() &&
         std::ranges::none_of(run.feeds, [&](const auto& each) {
           const Track& track = channel.tracks.at(each.first);
           return has_pictures(track) && track.family == family && each.second.high >= from;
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
    if (has_pictures(channel.tracks.at(path))) made = std::max(made, feed.made);
  }
  return std::min(made, channel.note.made_by);
}

}  // namespace tidewave::ingest
