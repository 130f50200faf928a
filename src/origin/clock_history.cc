#include "origin/clock_history.h"

#include <algorithm>

namespace tidewave::origin {
namespace {

constexpr Duration kInterval = 50ms;
constexpr std::size_t kMostReadings = 4096;
// How long the stream clock surely runs on after a reading.
constexpr Duration kRunsOn = 500ms;

// A reading is late by its message's delay. Up to this much is smoothed over, so that time never goes back.
constexpr Duration kMostJitter = 200ms;

// A little slow, so that later readings catch up with it.
Duration gain_in(Duration span) {
  return span - span / 50;
}

}  // namespace

void ClockHistory::note(Instant now, timeline::StreamClock clock) {
  if (!readings_.empty() && now < readings_.back().at + kInterval) return;
  if (readings_.size() == kMostReadings) readings_.pop_front();
  if (!readings_.empty()) {
    const Reading& last = readings_.back();
    const timeline::StreamClock expected = last.clock + gain_in(now - last.at);
    clock = std::max(clock, expected < clock + kMostJitter ? expected : last.clock);
  }
  readings_.push_back({now, clock});
}

std::optional<timeline::StreamClock> ClockHistory::at(Instant instant) const {
  if (readings_.empty() || instant > readings_.back().at + kRunsOn) return std::nullopt;
  const auto after = std::ranges::upper_bound(readings_, instant, {}, &Reading::at);
  // Before the process was first in touch, all origins may have been down.
  const bool has_all = readings_.size() < kMostReadings;
  if (after == readings_.begin()) return after->clock - (after->at - instant) / (has_all ? 1000 : 1);
  const Reading& before = *std::prev(after);
  if (after == readings_.end()) return before.clock + gain_in(instant - before.at);
  const double share = to_seconds(instant - before.at) / to_seconds(after->at - before.at);
  return before.clock + from_seconds(share * to_seconds(after->clock - before.clock));
}

}  // namespace tidewave::origin
