// Learns the capacity of the link to the viewers, and says how fast to feed it.
//
// The link is full when many sessions' segments are late, and what it delivers then is its capacity. Left to
// itself a full link drops packets, and TCP's timeouts starve some viewers for seconds. So segments are
// paced, a little below the capacity until the link's queue has gone, and then a little above it.
// Does no I/O and reads no clock.
#pragma once

#include <deque>

#include "overload/vote_window.h"

namespace tidewave::overload {

class LinkEstimator {
 public:
  void add(const Usage& usage, Instant now);
  // Call every tick. `demand` is what the viewers need, in bytes a second.
  void update(double demand, Instant now);

  bool is_full() const { return full_; }
  // In bytes a second, and kUnlimited until the link has been seen to be full.
  double capacity() const { return capacity_; }
  double pace() const { return pace_; }

 private:
  struct Mark {
    Instant at;
    double delivered = 0;
    double released = 0;
  };

  double rate_since(const Mark& mark, Instant now) const;
  void test_capacity(double demand, Instant now);

  VoteWindow late_;
  VoteWindow slower_than_real_time_;
  double delivered_ = 0;  // Ever, as is the next.
  double released_ = 0;
  std::deque<Mark> marks_;  // Of the ticks back to kRecent ago.
  Mark filled_;             // When the link last became full.
  bool full_ = false;
  Instant prompt_at_;
  Instant doubted_until_;
  Instant limiting_at_;
  Instant probe_at_;
  double capacity_ = kUnlimited;
  double pace_ = kUnlimited;
};

}  // namespace tidewave::overload
