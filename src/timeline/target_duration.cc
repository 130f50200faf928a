#include "timeline/target_duration.h"

#include <algorithm>

namespace tidewave::timeline {
namespace {

// Segments keep exceeding the target if two do in a row, or so many among the last few.
constexpr int kTooMany = 3;
constexpr Number kLastFew = 10;

std::uint32_t whole_seconds(Duration duration) {
  return static_cast<std::uint32_t>((duration + 500ms) / 1s);
}

}  // namespace

bool exceeds_target(const Event& event, const Slot& slot) {
  return slot.kind == Slot::Kind::kSegment && whole_seconds(slot.duration) > event.policy.target_duration;
}

std::optional<std::uint32_t> raised_target(const Event& event, TrackId track, const Slot& next) {
  // The first master says what the target is. The entries of level 0 must apply as they always did.
  if (!event.master && event.level > 0) return std::nullopt;
  if (event.first_target_duration != 0 || !exceeds_target(event, next)) return std::nullopt;
  const Track& slots = *event.tracks[track];
  Duration longest = next.duration;
  int count = 1;
  for (Number back = 1; back < kLastFew && slots.has(slots.next - back); ++back) {
    const Slot& earlier = slots.at(slots.next - back);
    if (!exceeds_target(event, earlier)) continue;
    longest = std::max(longest, earlier.duration);
    if (++count < kTooMany && back > 1) continue;
    const std::uint32_t target = whole_seconds(std::min(longest, kLongestTarget));
    return target > event.policy.target_duration ? std::optional(target) : std::nullopt;
  }
  return std::nullopt;
}

}  // namespace tidewave::timeline
