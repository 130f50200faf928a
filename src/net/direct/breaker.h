// A circuit breaker for hand-overs. A card, filter or cloud may drop what the direct transport sends, and
// still carry the kernel's packets. So the first hand-over is a probe, and hand-overs pause if it fails, or
// later if most do. A hand-over fails if nothing that follows it is acknowledged.
#pragma once

#include <atomic>
#include <bitset>
#include <functional>
#include <list>

#include "base/ports.h"

namespace tidewave::net::direct {

// Belongs to its scheduler's thread.
class Breaker {
 public:
  enum class Verdict : std::uint8_t { kNotYet, kAnswered, kSilent };

  struct Trial {
    std::function<Verdict()> judge;
    std::function<void()> give_up;  // Called if it is silent while hand-overs fail. Must not end the handle.
  };

  explicit Breaker(Scheduler& scheduler) : scheduler_(scheduler) {}

  bool admits();
  // The handle must end before what the trial uses, and before this.
  Handle watch(Trial trial);
  // From a pause until a probe has succeeded. Safe on any thread.
  bool has_tripped() const { return has_tripped_; }

 private:
  class Watch;

  static constexpr Duration kFirstPause = 10s;

  void review();
  void review_soon();
  bool settle(const Trial& trial);

  Scheduler& scheduler_;
  std::list<Watch*> pending_;
  std::bitset<32> were_silent_;  // The latest trials.
  bool is_proven_ = false;
  std::atomic<bool> has_tripped_ = false;
  Instant paused_until_;
  Duration pause_ = kFirstPause;
  Handle timer_;
};

}  // namespace tidewave::net::direct
