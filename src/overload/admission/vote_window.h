// A sliding window of votes, which are samples of whether a delivery met a queue. It covers kRecent, and
// reaches further back while that holds too few.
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
  double queued_share(Instant now, double fewest = kFewestVotes) const {
    const Votes votes = latest(now, fewest).votes;
    return votes.count() >= fewest ? votes.queued / votes.count() : 0;
  }
  // The window's present length.
  Duration span(Instant now) const { return now - latest(now, kFewestVotes).at; }

 private:
  struct Tick {
    Instant at;
    Votes votes;
  };

  Tick latest(Instant now, double fewest) const {
    Tick sum{now};
    for (const auto& [at, votes] : ticks_) {
      if (sum.votes.count() >= fewest && now - at >= kRecent) break;
      sum.at = at;
      sum.votes += votes;
    }
    return sum;
  }

  std::deque<Tick> ticks_;  // The newest first.
};

}  // namespace tidewave::overload
