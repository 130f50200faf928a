#include "origin/channel_status.h"

namespace tidewave::origin {

void add_channels(const timeline::State& state, WallTime now, NodeStatus& status) {
  for (const auto& [name, channel] : state.channels()) {
    const timeline::Event& event = channel->newest();
    NodeStatus::Figures& figures = status.channels[name];
    figures["renditions"] = static_cast<double>(event.tracks.size());
    figures["ended"] = event.ended ? 1 : 0;
    if (event.frontier() > 0) {
      figures["last_segment"] = static_cast<double>(event.frontier() - 1);
      figures["segment_age_seconds"] = to_seconds(now - event.last_published);
    }
    for (const auto& [site, ceiling] : state.ceilings()) {
      if (ceiling.in_force() != 0) figures["ceiling:" + site] = static_cast<double>(ceiling.in_force());
    }
  }
}

}  // namespace tidewave::origin
