// The rate at which an edge's bytes are acknowledged, and how many more than usual are still owed.
#pragma once

#include <deque>

#include "overload/signals.h"

namespace tidewave::overload {

class DeliveryMeter {
 public:
  // What happened from some tick until the latest. Rates are in bytes a second.
  struct Window {
    Instant began;
    double sent = 0;
    double acknowledged = 0;
    double while_busy = 0;  // That, leaving out the time in which nothing was under way.
    Votes loss;
  };

  void add(const Usage& usage);
  // Call every tick. Says whether it has run for long enough, without a pause, to give windows.
  bool tick(Instant now);

  // One of length 1 covers kRecent, and more on an edge that has few deliveries in that time.
  Window latest(double length = 1) const;
  Window since(Instant moment) const;
  // While busy, in any window of that length since then, or over all of that time if it is shorter.
  double highest_rate(Instant moment, Duration length) const;

  // Nothing is under way.
  bool is_idle() const { return totals_.sent - totals_.acknowledged < 1; }
  // Takes the present backlog for a sample of what the viewers' own paths hold. Samples fade over `window`.
  void learn_usual(double rate, double demand, Duration window);
  // The unacknowledged bytes, less what those paths hold at this rate.
  double overdue_bytes(double rate) const;

 private:
  // Sums up to a moment.
  struct Mark {
    Instant at;
    double sent = 0;
    double acknowledged = 0;
    Duration idle{};
    double deliveries = 0;
    Votes loss;
  };

  Window from(const Mark& mark) const { return between(mark, totals_); }
  static Window between(const Mark& first, const Mark& last);

  Mark totals_;
  std::deque<Mark> marks_;    // One for each tick.
  double usual_backlog_ = 0;  // These two fade. By Little's law their ratio is a delivery's usual time.
  double usual_rate_ = 0;
};

}  // namespace tidewave::overload
