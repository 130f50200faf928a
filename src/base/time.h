// Time types. Protocol code gets the time from its Scheduler, never from the system.
#pragma once

#include <chrono>

namespace tidewave {

using namespace std::chrono_literals;

using Duration = std::chrono::microseconds;

// One node's own elapsed time, which runs on through a suspend. Instants of two nodes cannot be compared.
struct NodeClock {
  using duration = Duration;
};
using Instant = std::chrono::time_point<NodeClock, Duration>;

// At least as long as `span` by any other node's clock, whose rate may differ from this one's by up to a
// fifth.
constexpr Duration allowing_for_slew(Duration span) {
  return span + span / 5;
}

// Calendar time. It may jump, so no promise depends on it.
using WallTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

constexpr double to_seconds(Duration span) {
  return std::chrono::duration<double>(span).count();
}

constexpr Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace tidewave
