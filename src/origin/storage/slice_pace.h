// How quickly one receiver gets a slice that has the link to itself, and one that goes beside several others.
// A full link is divided between them. If they keep their pace, something else limits each, such as packet
// loss.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace tidewave::origin {

class SlicePace {
 public:
  // Paces are in bytes a second. Live traffic may have slowed the slice, which then says less.
  void add_alone(double pace, bool met_live_traffic, Instant now) {
    met_live_traffic ? alone_.add(std::max(pace, alone() * 3 / 4), 1.0 / 16) : alone_.add(pace, 1.0 / 4);
    known_until_ = now + kKnownFor;
  }
  void add_together(double pace) {
    if (alone() > 0) share_kept_.add(std::min(pace / alone(), kLargestShare), 1.0 / 4);
    if (pace < alone() / 4) share_kept_ = {};  // That is no chance.
  }

  bool is_recent(Instant now) const { return now < known_until_; }
  // After two slices, or eight that met live traffic.
  bool is_known(Instant now) const { return alone_.weight > 0.4 && is_recent(now); }
  double alone() const { return alone_.value; }
  bool is_kept_together(Instant now) const { return is_known(now) && share_kept_.value > 2.0 / 3; }

 private:
  static constexpr Duration kKnownFor = 30s;
  static constexpr double kLargestShare = 1.25;  // So that one quick slice does not excuse many.

  struct RecentMean {
    void add(double sample, double share) {
      weight += share * (1 - weight);
      value += share / weight * (sample - value);
    }

    double value = 0;
    double weight = 0;
  };

  RecentMean alone_;
  RecentMean share_kept_;
  Instant known_until_;
};

}  // namespace tidewave::origin
