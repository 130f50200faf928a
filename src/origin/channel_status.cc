#include "origin/channel_status.h"

#include <algorithm>

#include "ingest/notes.h"

namespace tidewave::origin {
namespace {

// By the stream clock, because the origins' wall clocks may be far apart. It moves at least every 5 s.
bool is_stalled(const timeline::Event& event, timeline::StreamClock clock) {
  const Duration patience = 3 * std::chrono::seconds(event.policy.target_duration) + 2s;
  return !event.ended && std::ranges::none_of(event.tracks, [&](const auto& track) {
    return track->next > track->first && clock - track->at(track->next - 1).added <= patience;
  });
}

}  // namespace

void add_channels(const ingest::Ledger& ledger, WallTime now, NodeStatus& status) {
  // The timeline has forgotten these.
  for (const auto& [name, note] : ledger.notes().channels) {
    if (note.taken_down) status.channels[name]["taken_down"] = 1;
  }
  const timeline::State& state = ledger.state();
  for (const auto& [name, channel] : state.channels()) {
    const timeline::Event& event = channel->newest();
    NodeStatus::Figures& figures = status.channels[name];
    figures["renditions"] = static_cast<double>(event.tracks.size());
    figures["ended"] = event.ended ? 1 : 0;
    if (event.frontier() > 0) {
      figures["last_segment"] = static_cast<double>(event.frontier() - 1);
      figures["segment_age_seconds"] = to_seconds(now - event.last_published);
      figures["stalled"] = is_stalled(event, state.clock()) ? 1 : 0;
    }
    for (const auto& [site, ceiling] : state.ceilings()) {
      if (ceiling.in_force() != 0) figures["ceiling:" + site] = static_cast<double>(ceiling.in_force());
    }
  }
}

}  // namespace tidewave::origin
