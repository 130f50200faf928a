// Learns the capacity of the link to the viewers, and says how fast to feed it.
//
// The link is full when many sessions' segments are late, and what it delivers then is its capacity. Left to
// itself a full link drops packets, and TCP's timeouts starve some viewers for seconds. So segments are
// paced, a little below the capacity until the link's queue has gone, and then a little above it, unless
// it has just dropped packets. Does no I/O and reads no clock.
#pragma once

#include <deque>
#include <optional>

#include "overload/vote_window.h"

namespace tidewave::overload {

class LinkEstimator {
 public:
  void add(const Usage& usage, Instant now);
  // Call every tick. `demand` is what the viewers need, in bytes a second, and the next what they would
  // need without a ceiling.
  void update(double demand, double unlowered_demand, Instant now);

  bool is_full() const { return state_ != State::kClear; }
  // The last few deliveries look like a full link, though they may be too few to tell.
  bool is_suspect(Instant now) const { return late_.queued_share(now, kFewestVotes / 5) >= 0.5; }
  // In bytes a second, and kUnlimited until the link has been seen to be full.
  double capacity() const { return capacity_; }
  double pace() const { return pace_; }

 private:
  enum class State : std::uint8_t { kClear, kEmptying, kFull };

  // The bytes up to a moment.
  struct Mark {
    Instant at;
    double released = 0;
    double delivered = 0;
    double quickest_late = 0;  // Since the mark before.

    double backlog() const { return released - delivered; }
  };

  const Mark& mark_before(Duration span) const;
  double rate_since(const Mark& mark) const;
  bool drops_packets(Instant now) const { return dropped_at_ && now - *dropped_at_ < kReaction; }
  void relieve(double demand, Instant now);
  void test_capacity(double demand, Instant now);

  VoteWindow late_;
  VoteWindow lossy_;
  VoteWindow slower_than_real_time_;
  Mark totals_;
  std::deque<Mark> marks_;     // Of the last ticks.
  Duration window_ = kRecent;  // For measuring a rate: longer where segments are few.
  State state_ = State::kClear;
  Mark since_;                // Where the present measurement began.
  double usual_backlog_ = 0;  // Before the link became full.
  Instant prompt_at_;
  std::optional<Instant> dropped_at_;  // When it was last seen to drop packets.
  Instant doubted_until_;
  Instant limiting_at_;
  Instant probe_at_;
  bool has_grown_ = false;  // Since the last probe.
  double capacity_ = kUnlimited;
  double capacity_when_full_ = 0;
  double unlowered_demand_ = 0;
  double pace_ = kUnlimited;
};

}  // namespace tidewave::overload
