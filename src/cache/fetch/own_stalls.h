// The times for which this process was held up, so that they are not blamed on a link. Belongs to one loop.
#pragma once

#include <algorithm>
#include <deque>

#include "base/ports.h"

namespace tidewave::cache {

class OwnStalls {
 public:
  // A timer this late shows a stall.
  static constexpr Duration kLeast = 10ms;

  explicit OwnStalls(Scheduler& scheduler) : scheduler_(scheduler), due_(scheduler.now()) { beat(); }

  // The time from `since` until now, without the stalls.
  Duration running_since(Instant since) const {
    const Instant now = scheduler_.now();
    Duration running = std::max(since, std::min(now, due_ + kLeast)) - since;
    for (auto stall = stalls_.rbegin(); stall != stalls_.rend() && stall->second > since; ++stall)
      running -= stall->second - std::max(stall->first, since);
    return running;
  }

 private:
  static constexpr Duration kBeat = 25ms;
  static constexpr std::size_t kRemembered = 128;

  void beat() {
    const Instant now = scheduler_.now();
    if (now > due_ + kLeast) stalls_.emplace_back(due_ + kLeast, now);
    if (stalls_.size() > kRemembered) stalls_.pop_front();
    due_ = now + kBeat;
    timer_ = scheduler_.after(kBeat, [this] { beat(); });
  }

  Scheduler& scheduler_;
  Instant due_;
  std::deque<std::pair<Instant, Instant>> stalls_;
  Handle timer_;
};

}  // namespace tidewave::cache
