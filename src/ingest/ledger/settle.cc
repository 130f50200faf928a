#include "ingest/ledger/settle.h"

#include "ingest/limits.h"
#include "ingest/resolve/resolve.h"

namespace tidewave::ingest {

void settle(ChannelDraft& channel) {
  ChannelNote& note = channel.note;
  const std::optional<StreamClock> due = std::exchange(note.due, {});
  resolve::advance(channel);
  // Most facts are files that no playlist lists yet, or copies. The sequencer's deadlines then stay as they
  // are.
  if (!channel.has_sequencer() && due && !channel.reached(*due)) return;

  std::erase_if(note.retentions, [&](const auto& each) { return !channel.has_event(each.first); });
  note.is_behind = !channel.sequencer().advance();
  if (note.is_behind) {
    constexpr Duration kPause = 20ms;
    note.due = note.weight_counted < kMostAdded ? channel.now() + kPause : note.counting_since + kFileMemory;
    return;
  }
  resolve::forget_stale(channel);
  if (channel.event() != nullptr) {
    if (!channel.reached(note.active + kLongestPause)) return;
    channel.sequencer().abandon_event("after a day without uploads");
  }
  // An encoder that an operator has ended may only be cut off.
  const Duration memory = note.operator_ended == kLongAgo ? kChannelMemory : kLongestPause;
  if (note.taken_down || !channel.reached(note.active + memory)) return;
  if (note.retentions.empty()) return channel.forget();
  channel.reached(channel.now() + kFileMemory);
}

}  // namespace tidewave::ingest
