// How much of one loop's writer the playlists for ranges of time take. Each range has a text of its own,
// which is written again for every segment. Belongs to one loop, and reads no clock.
#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>

#include "edge/auth/session.h"
#include "overload/tuning.h"

namespace tidewave::edge {

class RangeLoad {
 public:
  // The session has asked for a text that must be written.
  void note_asked(SessionId session, Instant now) {
    if (now >= counted_since_ + kWindow) {
      asked_by_.clear();
      counted_since_ = now;
    }
    if (++asked_by_[session] > kMostOfAPlayer) return;
    asked_ = asked_ * overload::fading(now - std::exchange(asked_at_, now), kWindow) + 1;
  }

  void note_written(Duration time) {
    written_ = std::min(written_ + 1, overload::kFewestVotes);
    seconds_each_ = std::lerp(seconds_each_, to_seconds(time), 1 / written_);
  }

  // Whether further viewers must stay out. It goes by what is asked for, so a rush shows before its queue.
  bool is_full(Instant now) const {
    const double asked = asked_ * overload::fading(now - asked_at_, kWindow);
    return asked >= overload::kFewestVotes && asked * seconds_each_ >= kShare * to_seconds(kWindow);
  }

 private:
  static constexpr Duration kWindow = 2s;
  // The rest is for the viewers of a failed edge, and for the texts' growth with the event.
  static constexpr double kShare = 0.5;
  // In a window. More only wait behind each other, and keep nobody out.
  static constexpr int kMostOfAPlayer = 4;

  boost::unordered_flat_map<SessionId, int> asked_by_;
  Instant counted_since_;
  double asked_ = 0;  // Fades with kWindow.
  Instant asked_at_;
  double written_ = 0;
  double seconds_each_ = 0;
};

}  // namespace tidewave::edge
