#include "ingest/settle.h"

#include "ingest/derived.h"
#include "ingest/ending.h"
#include "ingest/families.h"
#include "ingest/limits.h"
#include "ingest/master.h"
#include "ingest/named.h"
#include "ingest/pictures.h"
#include "ingest/regrouping.h"
#include "ingest/rows.h"
#include "ingest/sources.h"
#include "ingest/tracks.h"

namespace tidewave::ingest {
namespace {

void bind_cells(ChannelDraft& channel) {
  for (auto& [id, run] : channel.runs) {
    for (auto& [path, feed] : run.feeds) {
      channel.count_work(feed.cells.size() / 2);
      for (auto& [position, cell] : feed.cells) {
        if (!cell.is_whole() || (cell.bytes && !run.is_named()))
          (run.is_named() ? named::bind : derived::bind)(channel, {run, path, feed, position, cell});
      }
    }
  }
}

// False if there may be more to do.
bool advance(ChannelDraft& channel) {
  const auto may_step = [&] {
    return channel.note.weight_counted < kMostAdded && channel.may_step(kMostSettling);
  };
  do {
    bind_cells(channel);
    bool moved = false;
    while (regroup(channel) || publish(channel, false) || add_rows(channel, false)) {
      moved = true;
      if (!may_step()) return false;
    }
    if (moved) bind_cells(channel);
    if (!splice(channel)) return true;
  } while (may_step());
  return false;
}

}  // namespace

void settle(ChannelDraft& channel) {
  ChannelNote& note = channel.note;
  note.due.reset();
  std::erase_if(note.retentions, [&](const auto& each) { return !channel.has_event(each.first); });
  classify_tracks(channel);
  derived::adopt_joiners(channel);
  lift_doubts_at_the_end(channel);
  watch_pictures(channel);
  note.is_behind = !advance(channel);
  classify_tracks(channel);
  publish_master(channel, true);
  forget_rows(channel);
  if (note.is_behind) {
    constexpr Duration kPause = 20ms;
    note.due = note.weight_counted < kMostAdded ? channel.now() + kPause : note.counting_since + kFileMemory;
    return;
  }
  forget_stale(channel);

  if (channel.event() != nullptr) {
    const std::optional<StreamClock> end = end_due(channel);
    if (!channel.reached(end.value_or(note.active + kLongestPause))) {
      // A proposer that restarts knows the clock only from the last record, so a hold is recorded in steps.
      constexpr Duration kHoldStep = 250ms;
      if (end) channel.reached(channel.now() + kHoldStep);
      return;
    }
    end_event(channel, end ? "by the packager" : "after a day without uploads");
  }
  // An encoder that an operator has ended may only be cut off.
  const Duration memory = note.operator_ended == kLongAgo ? kChannelMemory : kLongestPause;
  if (note.taken_down || !channel.reached(note.active + memory)) return;
  if (note.retentions.empty()) return channel.forget();
  channel.reached(channel.now() + kFileMemory);
}

}  // namespace tidewave::ingest
