#include "timeline/live_window.h"

namespace tidewave::timeline {

bool is_fresh(StreamClock added, StreamClock newest, std::uint32_t target_duration) {
  return added + 2 * std::chrono::seconds(target_duration) > newest;
}

Number first_fresh(const Track& track, Number next, std::uint32_t target_duration) {
  Number first = next;
  while (next - first < kMostFresh && track.has(first - 1) &&
         is_fresh(track.at(first - 1).added, track.at(next - 1).added, target_duration))
    --first;
  return first;
}

}  // namespace tidewave::timeline
