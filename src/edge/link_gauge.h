// Tells from sampled deliveries whether the link to the viewers is full, and learns its capacity when it is.
// Does no I/O and reads no clock.
#pragma once

#include <deque>
#include <optional>

#include "edge/signals.h"

namespace tidewave::edge {

class LinkGauge {
 public:
  void add(const Deliveries& deliveries);
  // Call every tick.
  void update(Instant now);

  std::optional<Instant> congested_since() const { return congested_since_; }
  // The link was full a moment ago, or looks so to a loop that is behind. That is reason enough to be careful
  // with newcomers, but not to lower anybody.
  bool is_suspect(Instant now) const;
  // The load as a share of the capacity. None while the link has not been seen to be full.
  std::optional<double> use() const;
  double bytes_per_second() const { return bytes_per_second_; }

 private:
  struct Tick {
    Instant began;
    Deliveries deliveries;
  };

  std::optional<Deliveries> recent_verdicts(Instant now, bool doubtful_too) const;
  double usually_late(const Deliveries& recent) const;
  bool too_many_late(const Deliveries& recent) const;
  bool has_no_queue() const;
  void judge(Instant now);
  void learn(Instant now, Duration elapsed);

  std::deque<Tick> ticks_{1};  // The last is under way.
  double bytes_per_second_ = 0;
  double usual_late_ = 0;  // These two count the verdicts of calm times, and fade.
  double usual_verdicts_ = 0;
  std::optional<Instant> congested_since_;
  Instant congested_at_;
  Instant late_at_;
  std::optional<Instant> suspected_at_;
  std::uint32_t late_in_a_row_ = 0;
  double delivered_while_congested_ = 0;
  std::optional<double> capacity_;  // In bytes a second.
};

}  // namespace tidewave::edge
