#include "ingest/ending.h"

#include <algorithm>

#include "ingest/limits.h"
#include "ingest/master.h"
#include "ingest/numbering.h"
#include "ingest/rivals.h"

namespace tidewave::ingest {
namespace {

// Renditions that end together may still differ by this many segments.
constexpr Number kEndSpread = 2;

bool is_awaited(const TrackNote& track, const std::string& path) {
  return std::ranges::any_of(track.awaited, [&](const auto& each) {
    return !each.second.bytes && each.second.segment.path == path;
  });
}

// Whether known bytes come by way of a copy that is still on its way to the track's end: it is in another
// take, or both other origins had them together before the end, and since it last did.
bool has_yet_to_end(const TrackNote& track, const FileNote& file, const Upload& upload, OriginIndex origin) {
  if (!track.ended || upload.is_new()) return false;
  const Copy& copy = track.copies[origin];
  if (copy.heard > *track.ended && copy.take != track.take) return true;
  const Seen* seen = file.find_seen(upload.object.digest);
  if (seen == nullptr) return false;
  const auto [first, last] =
      std::minmax(seen->came_to[(origin + 1) % kOrigins], seen->came_to[(origin + 2) % kOrigins]);
  return first > upload.had_before + track.moment() && last < first + track.moment() && last <= *track.ended;
}

}  // namespace

std::optional<StreamClock> end_due(const ChannelDraft& channel) {
  if (channel.note.operator_ends) return std::nullopt;
  bool ended = false;
  StreamClock due = channel.note.end_postponed;
  for (const TrackNote& track : channel.tracks) {
    if (!track.id) continue;
    // Another track's restart has overruled an end from before it.
    ended |= track.ended && track.run == channel.note.run && track.reached + kEndSpread >= channel.frontier();
    // A track that has not ended keeps the event alive, until it is plain that its end was lost.
    due = std::max(due, track.ended ? *track.ended + kEndHold : track.advanced + 2 * track.silence());
  }
  return ended ? std::optional(due) : std::nullopt;
}

void postpone_end(ChannelDraft& channel, const Uploaded& uploaded, OriginIndex origin) {
  if (!end_due(channel)) return;
  const FileNote& file = *channel.file(uploaded.path);
  const auto& upload = file.uploads[origin];
  if (!upload || upload->novelty == Upload::Novelty::kEcho) return;
  Duration segment_time{};
  for (const TrackNote& track : channel.tracks) {
    // Neither the last segment of a rendition nor a copy that lags or has diverged is a restart.
    const Copy& copy = track.copies[origin];
    const bool still_ending =
        copy.take == track.take && !copy.ended && channel.now() < copy.heard + track.silence();
    const bool is_behind = has_yet_to_end(track, file, *upload, origin);
    if (still_ending || is_behind || is_awaited(track, uploaded.path) || is_astray(channel, track, origin))
      return;
    segment_time = std::max(segment_time, track.target_duration);
  }
  // A playlist follows its segment at once, but an init segment by a segment's time.
  const bool may_be_retry = upload->novelty == Upload::Novelty::kRepeat && !file.shared;
  const Duration wait = may_be_retry ? 500ms : kEndHold + segment_time;
  channel.note.end_postponed = std::max(channel.note.end_postponed, channel.now() + wait);
}

void end_event(ChannelDraft& channel, std::string reason) {
  publish_rest(channel);
  publish_master(channel, false);
  channel.emit(timeline::EndEvent{});
  channel.notify(Notice::Kind::kEnded, std::move(reason));
  unplace(channel);
}

}  // namespace tidewave::ingest
