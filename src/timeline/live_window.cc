#include "timeline/live_window.h"

namespace tidewave::timeline {
namespace {

Duration reload_time(std::uint32_t target_duration) {
  return 2 * std::chrono::seconds(target_duration);
}

}  // namespace

Duration behind_real_time(const Track& track, Duration length, StreamClock added, WallTime published) {
  if (track.blocks.empty()) return 0s;
  const Slot& last = track.newest();
  // The stream clock stands still while the origins are down. A slot of the same entry has no other time yet.
  const Duration passed = last.published == WallTime()
                              ? added - last.added
                              : std::max(added - last.added, published - last.published);
  // Time that was lost for good is never made up, and clocks drift. So a little is written off.
  const Duration written_off = std::min(passed, length) / 50;
  return std::clamp<Duration>(last.behind + passed - length - written_off, 0s,
                              kLongestBacklog * kLongestTarget);
}

bool is_kept_as_backlog(Duration behind, Duration waited, Duration followed_by,
                        std::uint32_t target_duration) {
  const Duration reload = reload_time(target_duration);
  return behind > 0s && waited < reload && followed_by - reload < behind;
}

Number first_of_backlog(const Track& track, Number next, std::uint32_t target_duration) {
  Number first = next;
  Duration followed_by{};
  for (Number number = next - 1; track.has(number) && next - number <= kLongestBacklog; --number) {
    const Slot& slot = track.at(number);
    const Duration waited = track.at(next - 1).added - slot.added;
    if (waited >= reload_time(target_duration)) break;
    if (is_kept_as_backlog(slot.behind, waited, followed_by, target_duration)) first = number;
    followed_by += slot.span();
  }
  return first;
}

}  // namespace tidewave::timeline
