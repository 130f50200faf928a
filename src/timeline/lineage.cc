#include "timeline/lineage.h"

#include <algorithm>

namespace tidewave::timeline {
namespace {

bool continues(const Track& earlier, const Track& later) {
  if (later.next < earlier.next) return false;
  const Number newest = earlier.next - 1;
  if (!earlier.has(newest) || !later.has(newest)) return true;
  // Slots are only added, and two histories do not add one at the same position and microsecond.
  const Slot& was = earlier.at(newest);
  const Slot& is = later.at(newest);
  return was.position == is.position && was.added == is.added && was.object.digest == is.object.digest;
}

bool continues(const Event& earlier, const Event& later) {
  if (later.tracks.size() < earlier.tracks.size()) return false;
  if (earlier.ended && earlier.ended != later.ended) return false;
  return std::equal(earlier.tracks.begin(), earlier.tracks.end(), later.tracks.begin(),
                    [](const auto& was, const auto& is) { return continues(*was, *is); });
}

// Nodes tell settings apart by their version alone, which is a position, and so can recur in another history.
bool settings_continue(const State& earlier, const StoredSettings& later) {
  const auto is_same = [](const auto& was, const auto& is) {
    return was.first == is.first && was.second.json.view() == is.second.json.view();
  };
  return later.version > earlier.position() ||
         std::ranges::equal(earlier.stored_settings().channels, later.channels, is_same);
}

}  // namespace

Result<> check_lineage(const State& earlier, const State& later) {
  if (!settings_continue(earlier, later.stored_settings())) return fail("in the channels' stored settings");
  for (const auto& [name, channel] : earlier.channels()) {
    for (const auto& event : channel->events) {
      const Event* same = later.event(name, event->id);
      if (same != nullptr && !continues(*event, *same)) return fail("in event {} of {}", event->id, name);
    }
  }
  return {};
}

}  // namespace tidewave::timeline
