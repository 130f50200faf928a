// Learns the capacity of the link to the viewers, and says how fast to feed it.
//
// The link is full when many sessions lose packets, or their segments stay late, and what it delivers then is
// its capacity. Left to itself a full link drops packets, and TCP's timeouts starve some viewers for seconds.
// So segments are paced, below the capacity until the link's queue has gone, and then a little above it,
// unless its limit is known to be real. And few are under way at a time, so that each is through in its turn.
// Does no I/O and reads no clock.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "overload/admission/share_alarm.h"
#include "overload/admission/vote_window.h"

namespace tidewave::overload {

class LinkEstimator {
 public:
  // What the viewers need, in bytes a second.
  struct Demand {
    double present = 0;
    double unlowered = 0;
    bool is_lowered = false;
    bool has_newcomers = false;  // They are a notable part of the load.
  };

  void add(const Usage& usage, Instant now);
  // Call every tick.
  void update(const Demand& demand, Instant now);

  // Three degrees of certainty, each of which includes the next.
  bool is_suspect() const { return is_late() || late_.is_rising(); }
  bool is_late() const { return is_full_ || is_late_; }
  bool is_full() const { return is_full_; }
  bool was_full_lately() const { return totals_.at < full_since_ + kPatience; }
  // In bytes a second, and kUnlimited until the link has been seen to be full.
  double capacity() const { return capacity_; }
  double pace() const { return std::min(pace_, gate_); }
  // Next to nothing is under way.
  bool is_idle() const { return is_idle_; }
  // Its rate over the last second, if it was late then and is now. Otherwise kUnlimited.
  double carried_while_late() const;
  // Deliveries begin to be late, and more of `demand` is under way than a passing delay explains.
  bool piles_up(double demand) const;

 private:
  // The bytes up to a moment.
  struct Mark {
    Instant at;
    double released = 0;
    double delivered = 0;
    double quickest_late = 0;  // Since the mark before.
    bool was_suspect = false;
    double pace = kUnlimited;
    bool was_idle = false;  // Those under way claimed little of what viewers need.

    double backlog() const { return released - delivered; }
  };

  const Mark& mark_before(Duration span) const;
  double rate_since(const Mark& mark) const;
  bool was_mostly_idle_since(const Mark& mark) const;
  double peak_while_suspect() const;
  bool holds_more_than(Duration span, double demand) const;
  bool dropped_within(Duration span, Instant now) const { return now < dropped_at_ + span; }
  bool is_confirmed(Instant now) const { return now < confirmed_at_ + 2 * kLinkMemory; }
  void measure(double demand, bool has_just_filled, Instant now);
  void relieve(double demand, Instant now);
  Duration probe_hold(Instant now) const;
  void plan_probe(const Demand& demand, Instant now);
  void test_capacity(const Demand& demand, Instant now);
  double steady_pace(const Demand& demand, Instant now);
  double gate_while_unsure(double claimed, double demand, Instant now);
  void allow_for_other_causes(double demand, Instant now);
  double gate_for(double claimed, Instant now);

  ShareAlarm late_{kLateShare};
  ShareAlarm lossy_{kLossyShare};
  VoteWindow punctuality_;
  VoteWindow slower_than_real_time_;
  Mark totals_;
  std::deque<Mark> marks_;     // Of the last ticks.
  Duration window_ = kRecent;  // For measuring a rate: longer where segments are few.
  double usual_backlog_ = 0;   // While deliveries are not late.
  double claimed_ = 0;         // By all loops, in this tick.
  bool is_idle_ = false;
  bool is_late_ = false;
  bool is_full_ = false;
  Instant full_since_;
  Instant behind_at_ = Instant::min();     // When it last delivered less than it was given.
  Instant dropped_at_ = Instant::min();    // When it was last seen to drop packets.
  Instant waited_at_ = Instant::min();     // When segments had last waited long for the pacer.
  Instant confirmed_at_ = Instant::min();  // When loss or a probe last showed that its limit is real.
  Instant joined_at_ = Instant::min();     // When newcomers were last a notable part of the load.
  Instant piled_at_ = Instant::min();      // When segments were last held for a pile of unknown cause.
  Instant all_late_at_ = Instant::min();   // When nearly all deliveries were last late.
  Instant doubted_until_;
  Instant ungated_until_;
  Instant limiting_at_;
  Instant probe_at_;
  Instant held_at_ = Instant::min();  // By a probe.
  double probed_demand_ = kUnlimited;
  bool has_grown_ = false;  // Since the last probe.
  double capacity_ = kUnlimited;
  double pace_ = kUnlimited;
  double climbed_ = 0;        // The pace that waiting segments have led to.
  double gate_ = kUnlimited;  // The most that those under way leave room for.
};

}  // namespace tidewave::overload
