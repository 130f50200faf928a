// Notices that more than a given share of votes say "queued", after as few votes as the evidence allows.
//
// This is Page's cumulative sum. A handful of such votes in a row are enough, which is all that a small edge
// has in half a second, while a share a little below the given one seldom is.
#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "overload/signals.h"
#include "overload/tuning.h"

namespace tidewave::overload {

class ShareAlarm {
 public:
  explicit ShareAlarm(double share) : share_(share) {}

  void add(const Votes& votes, Instant now) {
    const double keep = std::exp(-to_seconds(now - std::exchange(added_at_, now)) / to_seconds(kTrendWindow));
    count_ = count_ * keep + votes.count();
    // A large edge can afford to wait for more.
    const double needed = std::max(kFewestVotes / 5, count_ / kFewestViewers);
    score_ =
        std::clamp(score_ * keep + (votes.queued - share_ * votes.count()) / needed, 0.0, 1 + kLateShare);
    if (score_ < kLateShare) began_ = now;
  }

  bool is_on() const { return score_ >= 1 && count_ >= kFewestVotes; }
  // The votes lean that way, though they may be too few to tell.
  bool is_rising() const { return score_ >= 0.5 && count_ >= kFewestVotes / 2; }
  // When they began to.
  Instant began() const { return began_; }

 private:
  double share_;
  double count_ = 0;  // Fades with kTrendWindow.
  double score_ = 0;
  Instant added_at_;
  Instant began_;
};

}  // namespace tidewave::overload
