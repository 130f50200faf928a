// Threads that take the costly work on a loop's sockets, so that the loop's own work does not wait for it.
// A connection gives them one job at a time, and leaves alone what that job uses. See
// journal/socket-threads.md.
#pragma once

#include <array>
#include <functional>
#include <memory>

#include "base/ports.h"

namespace tidewave::net {

// Belongs to the loop.
class Workers {
 public:
  // Each lane has threads of its own. Those for handshakes have a lower priority than the loop.
  enum class Lane : std::uint8_t { kHandshakes, kTransfers };
  struct Place {
    Lane lane;
    const void*
        queue;  // Names one, such as a server's. Queues take turns, so that a crowd delays only its own.
    bool at_front = false;
  };

  // Moving fewer bytes costs the loop less than handing them over.
  static constexpr std::size_t kSmallestTransfer = 32 << 10;
  // Of one job, which then takes about a millisecond.
  static constexpr std::size_t kLargestTransfer = 1 << 20;

  explicit Workers(Scheduler& loop);
  ~Workers();

  // Call at most once for a lane, before the loop has connections.
  void start(Lane lane, std::size_t threads);
  bool has(Lane lane) const { return pools_[static_cast<std::size_t>(lane)] != nullptr; }

  // Runs `work` on a thread of the lane, and then `done` on the loop. Destroying the handle cancels both. If
  // `work` is running it waits for that, so `work` may use whatever outlives the handle, and must be short.
  [[nodiscard]] Handle run(const Place& place, std::function<void()> work, std::function<void()> done);

 private:
  class Pool;

  Scheduler& loop_;
  std::array<std::unique_ptr<Pool>, 2> pools_;
};

}  // namespace tidewave::net
