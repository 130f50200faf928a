#include "ingest/resolve/taken_down.h"

#include <algorithm>

#include "ingest/limits.h"
#include "ingest/paths.h"

namespace tidewave::ingest::resolve {
namespace {

// At a fixed URL it goes by dates, and so must not outlast a step back of the encoder's clock.
const RefusedPlaylist* last_refused(const ChannelDraft& channel, const Label& label, std::string_view path) {
  const auto* note = channel.find<LabelNote>(text_of(label));
  const RefusedPlaylist* refused = note == nullptr ? nullptr : find_note(note->refused, short_checksum(path));
  const Duration memory = label.start ? kFileMemory : kClockStep;
  return refused != nullptr && channel.now() <= refused->came + memory ? refused : nullptr;
}

}  // namespace

void note_taken_down(ChannelDraft& channel, const Label& label, const MediaPlaylist& playlist) {
  if (playlist.segments.empty() || playlist.next() <= refused_before(channel, label, playlist)) return;
  forget_labels(channel);
  const auto* note = channel.find<LabelNote>(text_of(label));
  const std::uint32_t track = short_checksum(playlist.path);
  if (note == nullptr ? channel.all<LabelNote>().size() >= kMostRuns
                      : note->refused.size() >= timeline::kMaxTracks && !note->refused.contains(track))
    return;
  const ListedSegment& newest = playlist.segments.back();
  channel.edit<LabelNote>(text_of(label)).refused[track] = {
      playlist.next(), newest.date.value_or(WallTime()) + newest.duration, channel.now()};
}

Sequence refused_before(const ChannelDraft& channel, const Label& label, const MediaPlaylist& playlist) {
  const RefusedPlaylist* refused = last_refused(channel, label, playlist.path);
  if (refused == nullptr) return 0;
  if (label.start) return refused->next;
  const auto later = std::ranges::find_if(playlist.segments, [&](const ListedSegment& segment) {
    return segment.date.value_or(WallTime()) + segment.duration / 2 > refused->end_date;
  });
  return later == playlist.segments.begin() ? 0 : playlist.first + (later - playlist.segments.begin());
}

}  // namespace tidewave::ingest::resolve
