#include "ingest/ledger/room.h"

#include <algorithm>

#include "ingest/limits.h"

namespace tidewave::ingest {

bool gave_place_away(const ChannelNote& note, StreamClock now) {
  return note.taken_down || note.needs_place || (!note.is_live && now >= note.active + kChannelMemory);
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
           (note->is_live || has_uploads(draft.committed.tables()) || has_uploads(draft.edits) ||
            draft.committed.old_names().has_any(name));
  };
  if (channels.size() + draft.edits.channels.size() < most || has_place(channel)) return true;
  const auto counts = [&](const auto& each) { return has_place(each.first); };
  const auto is_new = [&](const auto& each) { return !channels.contains(each.first) && counts(each); };
  return std::cmp_less(
      std::ranges::count_if(channels, counts) + std::ranges::count_if(draft.edits.channels, is_new), most);
}

}  // namespace tidewave::ingest
