#include "ingest/next_event.h"

#include <algorithm>

#include "ingest/families.h"
#include "ingest/limits.h"
#include "ingest/master.h"

namespace tidewave::ingest {
namespace {

const Row* next_row(const ChannelDraft& channel, const Track& track) {
  const Family& family = channel.families.at(track.family);
  return track.number < family.next() ? &family.rows.at(track.number - family.first) : nullptr;
}

// The row at which some track waits for the next event.
const Row* first_of_next_event(ChannelDraft& channel) {
  for (const auto& [path, track] : channel.tracks) {
    const Row* row = next_row(channel, track);
    const Run* run = row == nullptr ? nullptr : find_note(channel.runs, row->run);
    const Feed* feed = run == nullptr ? nullptr : find_note(run->feeds, path);
    const Cell* cell =
        feed == nullptr ? nullptr : find_note(feed->cells, row->position.value_or(kNoPosition));
    if (cell != nullptr && cell->bytes && !is_out_of_place(channel, path, *feed) &&
        needs_next_event(channel, track, *run, *cell))
      return row;
  }
  return nullptr;
}

}  // namespace

bool needs_next_event(ChannelDraft& channel, const Track& track, const Run& run, const Cell& cell) {
  const timeline::Event* event = channel.event();
  if (event == nullptr || !track.id || !event->tracks.at(*track.id)->has(track.number - 1)) return false;
  const auto& decoding = event->tracks[*track.id]->newest().tracks_decoding();
  const bool loses_init = decoding && decoding->init && cell.segment.init_path.empty();
  return loses_init || (run.id == channel.note.air && brings_another_codec(channel));
}

bool go_on_in_next_event(ChannelDraft& channel, bool at_once) {
  const Row* first = first_of_next_event(channel);
  if (first == nullptr) return false;
  const auto is_behind = [&](const auto& each) {
    const Track& track = each.second;
    const Row* row = next_row(channel, track);
    return track.id &&
           (row == nullptr ? channel.families.at(track.family).period : row->period) < first->period;
  };
  if (!at_once && std::ranges::any_of(channel.tracks, is_behind) && !channel.reached(first->at + kPatience))
    return false;
  // One entry of the timeline opens one event at most.
  if (!channel.reached(channel.note.opened + kSlack)) return false;
  channel.emit(timeline::EndEvent{});
  channel.note.policy = channel.runs.at(first->run).policy.value_or(channel.note.policy);
  channel.notify(Notice::Kind::kEnded, "as the encoder on air has another container or codec");
  for (auto& [path, track] : channel.tracks) track.id.reset();
  for (auto& [id, run] : channel.runs) {
    for (auto& [path, feed] : run.feeds) feed.date_ranges.clear();
  }
  return true;
}

}  // namespace tidewave::ingest
