#include "ingest/ledger/windows.h"

#include <algorithm>

#include "ingest/ledger/keeping.h"
#include "ingest/ledger/turn.h"
#include "ingest/limits.h"

namespace tidewave::ingest {

void raise_live_windows(ChannelDraft& channel, const Windows& wanted) {
  const timeline::Event* event = channel.event();
  if (event == nullptr) return;
  ChannelNote& note = channel.note;
  note.retention = std::max(note.retention, wanted.retention);
  if (note.retention > event->policy.retention)
    channel.emit(timeline::GrowRetention{event->id, note.retention});
  if (wanted.rewind_window > channel.event()->policy.rewind_window)
    channel.emit(timeline::GrowWindow{wanted.rewind_window});
}

void raise_windows(Draft& draft, const std::string& name, const Windows& wanted) {
  const timeline::Channel* kept = draft.state.channel(name);
  if (kept == nullptr) return;
  std::vector<timeline::GrowRetention> raises;
  for (const auto& event : kept->events) {
    const Duration retention = std::max(wanted.retention, raised_retention(draft.note_of(name), event->id));
    if (retention > event->policy.retention) raises.push_back({event->id, retention});
  }
  const timeline::Event& newest = kept->newest();
  if (raises.empty() && (newest.ended || wanted.rewind_window <= newest.policy.rewind_window)) return;
  take_turn(draft, name, std::nullopt, [&](ChannelDraft& channel) {
    for (const timeline::GrowRetention& raise : raises) channel.emit(raise);
    raise_live_windows(channel, wanted);
    // The note may be a new one, which only a deadline can end.
    channel.reached(next_sweep(channel.now()));
    return IngestResult{};
  });
}

}  // namespace tidewave::ingest
