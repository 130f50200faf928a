#include "ingest/room.h"

#include <algorithm>

#include "ingest/ending.h"
#include "ingest/families.h"
#include "ingest/limits.h"
#include "ingest/sources.h"

namespace tidewave::ingest {
namespace {

// Whether an encoder is coming on air that has left all of the event's older tracks behind. Viewers then have
// nothing to lose by a new event.
bool is_changing_all_playlists(const ChannelDraft& channel, const Label& label) {
  const Run* air = channel.air();
  if (channel.event() == nullptr || air == nullptr) return false;
  const bool is_new =
      air->label.source == label.source && channel.now() < air->heard.value_or(kLongAgo) + kMostLag;
  if (!is_new && channel.now() < channel.note.silent_at) return false;
  std::map<timeline::TrackId, bool> is_fed;
  for (const auto& [path, track] : channel.tracks) {
    if (!track.id) continue;
    bool& fed = is_fed[*track.id];
    for (const auto& [id, run] : channel.runs) {
      const Feed* feed = find_note(run.feeds, path);
      fed |= feed != nullptr && feed->fed + kMostLag > channel.now();
    }
  }
  return !is_fed.empty() && !is_fed.begin()->second &&
         std::ranges::is_sorted(is_fed, {}, [](const auto& each) { return each.second; });
}

}  // namespace

bool gave_place_away(const ChannelNote& note, StreamClock now) {
  return note.taken_down || note.needs_place || (note.periods.empty() && now >= note.active + kChannelMemory);
}

// A channel that is remembered only for an operator's order does not count.
bool has_room_for_channel(const Draft& draft, const std::string& channel, std::size_t most) {
  const auto& channels = draft.committed.tables().channels;
  const auto has_place = [&](const std::string& name) {
    const auto has_uploads = [&](const auto& tables) {
      return !of_channel(tables.runs, name).empty() || !of_channel(tables.masters, name).empty() ||
             !of_channel(tables.names, name).empty();
    };
    const ChannelNote* note = draft.note_of(name);
    return note != nullptr && !gave_place_away(*note, draft.clock) &&
           (!note->periods.empty() || has_uploads(draft.committed.tables()) || has_uploads(draft.edits));
  };
  if (channels.size() + draft.edits.channels.size() < most || has_place(channel)) return true;
  const auto counts = [&](const auto& each) { return has_place(each.first); };
  const auto is_new = [&](const auto& each) { return !channels.contains(each.first) && counts(each); };
  return std::cmp_less(
      std::ranges::count_if(channels, counts) + std::ranges::count_if(draft.edits.channels, is_new), most);
}

bool make_room_for_run(ChannelDraft& channel, const Label& label) {
  if (std::ranges::any_of(channel.runs, [&](const auto& each) { return each.second.label == label; }))
    return true;
  if (channel.runs.size() >= kMostRuns) forget_stale(channel);
  return channel.runs.size() < kMostRuns;
}

bool make_room_for_track(ChannelDraft& channel, const Label& label, const std::string& path) {
  const auto has_room = [&] {
    if (channel.tracks.contains(path)) return true;
    if (channel.tracks.size() >= timeline::kMaxTracks) forget_idle_tracks(channel);
    return channel.tracks.size() < timeline::kMaxTracks;
  };
  if (!has_room() && is_changing_all_playlists(channel, label))
    end_event(channel, "to make room for new media playlists");
  return has_room();
}

}  // namespace tidewave::ingest
