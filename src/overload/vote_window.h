// Counts the latest votes: those of kRecent, or of as much longer as it takes to have enough.
#pragma once

#include <deque>

#include "overload/signals.h"
#include "overload/tuning.h"

namespace tidewave::overload {

class VoteWindow {
 public:
  void add(const Votes& votes, Instant now) {
    if (votes.count() > 0) ticks_.push_front({now, votes});
    while (!ticks_.empty() && now - ticks_.back().at > kTrendWindow) ticks_.pop_back();
  }

  // The share that met a queue. Zero if there are too few votes to tell.
  double queued_share(Instant now) const {
    Votes sum;
    for (const auto& [at, votes] : ticks_) {
      if (sum.count() >= kFewestVotes && now - at >= kRecent) break;
      sum += votes;
    }
    return sum.count() >= kFewestVotes ? sum.queued / sum.count() : 0;
  }

 private:
  struct Tick {
    Instant at;
    Votes votes;
  };

  std::deque<Tick> ticks_;  // The newest first.
};

}  // namespace tidewave::overload
