// The link to the viewers: how much it carries, and how fast to feed it.
//
// Its capacity is the declared rate until it proves narrower. Left to itself a full link drops packets, and
// TCP's timeouts starve some viewers for seconds. So this is congestion control for all connections together.
// What is acknowledged while the link is congested is its capacity. The pace follows CUBIC's curve around
// that: below it at first, then level with it, and then, if segments still wait, ever faster. Does no I/O and
// reads no clock.
#pragma once

#include <algorithm>

#include "overload/admission/delivery_meter.h"
#include "overload/admission/share_alarm.h"

namespace tidewave::overload {

// Rates are in bytes of replies a second.
class Link {
 public:
  struct Demand {
    double present = 0;
    double unlowered = 0;
    bool wants_more = false;  // The measured capacity keeps newcomers out, or the site lowered, or soon will.
    bool site_is_short = false;  // It has just been lowered.
    double filler = 0;           // Bytes that wait for spare capacity, with which a probe can fill the link.
  };

  Link();

  void add(const Usage& usage, Instant now);
  // Call every tick.
  void update(double declared_rate, const Demand& demand, Instant now);

  // kUnlimited if none is declared and the link has not been congested of late.
  double capacity() const { return std::min(declared_, measured_); }
  // What segments can get of it, since the pace leaves a part of a declared rate free.
  double usable() const { return std::min(kFullShare * declared_, measured_); }
  bool is_narrower_than_declared() const { return measured_ < declared_; }
  double pace() const { return pace_; }
  bool is_probing() const;
  bool is_idle() const { return meter_.is_idle(); }
  double acknowledged_rate() const { return recent_.acknowledged; }

  // The bytes that are overdue, over that rate.
  Duration queue() const { return queue_; }
  // Likewise, with those that wait for the pacer.
  Duration lag() const { return lag_; }

  // Three degrees of certainty. A slow provider looks like the first, and a passing delay like the second.
  bool has_late_deliveries() const { return now_ <= late_at_ + kLoadWindow; }
  bool is_suspect() const { return most_late_.is_on() || lossy_.is_on(); }
  bool was_congested_within(Duration span) const { return now_ < congested_at_ + span; }

 private:
  struct Signs {
    bool loss = false;
    bool long_queue = false;
    bool short_queue = false;
  };

  Signs read_signs(const Demand& demand, Duration growth) const;
  void measure(const Signs& signs, const Demand& demand);
  double gain(const Demand& demand);

  DeliveryMeter meter_;
  ShareAlarm some_late_;
  ShareAlarm most_late_;
  ShareAlarm lossy_;
  double waiting_ = 0;  // Bytes, in all loops.
  double usual_waiting_ = 0;

  Instant now_;
  DeliveryMeter::Window recent_;
  Duration queue_{};
  Duration lag_{};
  double least_overdue_ = 0;  // Since it was last congested.

  double declared_ = kUnlimited;
  double measured_ = kUnlimited;
  double pace_ = kUnlimited;
  Instant measured_from_;
  double recovery_ = 0;  // The place on CUBIC's curve, which is level at 1.
  Instant late_at_ = Instant::min();
  Instant lost_at_ = Instant::min();
  Instant short_at_ = Instant::min();
  Instant congested_at_ = Instant::min();
  Instant probed_at_;
  Duration probe_hold_{};
  double before_probe_ = kUnlimited;  // The measured capacity.
};

}  // namespace tidewave::overload
