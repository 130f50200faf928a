// Lets replies go at a given rate, the most urgent first. Belongs to one loop.
#pragma once

#include <algorithm>
#include <functional>
#include <map>

#include "base/ports.h"
#include "overload/signals.h"

namespace tidewave::overload {

class RateLimiter {
 public:
  struct Waiter {
    double bytes = 0;
    Instant since;
    std::function<bool()> is_wanted;
    std::function<void()> release;
    std::function<void()> remind;  // Optional. Called after each kLongestSilence of waiting.
    bool is_needed = true;         // If not, its wait tells nothing.
    Instant reminded_at = since;
  };

  // `free_turns`, if given, says how many waiters may go now whatever the rate.
  explicit RateLimiter(Scheduler& loop, std::function<std::size_t()> free_turns = {})
      : loop_(loop), free_turns_(std::move(free_turns)) {}

  void set_rate(double bytes_per_second);
  // Says whether the reply may go now. If not, call wait().
  bool take(double bytes, Instant now);
  // For a reply that went without asking.
  void charge(double bytes) { credit_ -= bytes; }
  // For when the replies that went have taken less time than the rate allowed for.
  void forgive() { credit_ = std::max(credit_, 0.0); }
  void wait(Instant needed_by, Waiter waiter);
  // Drops the waiters that are not wanted, reminds the rest, and releases any that has waited for `longest`.
  // Gives the longest wait that is left.
  Duration tick(Duration longest, Instant now);

  Instant now() const { return loop_.now(); }
  std::size_t waiting() const { return queue_.size(); }
  double waiting_bytes() const { return waiting_bytes_; }

 private:
  using Queue = std::multimap<Instant, Waiter>;

  bool has_credit(Instant now);
  void release(Queue::iterator waiter);
  void pump();

  Scheduler& loop_;
  std::function<std::size_t()> free_turns_;
  double rate_ = kUnlimited;
  double credit_ = 0;  // A reply goes whole, so this can be negative.
  Instant credited_at_;
  Queue queue_;
  double waiting_bytes_ = 0;
  Handle timer_;
};

}  // namespace tidewave::overload
