// The stream clock as an edge knows it, by which sessions expire. Between entries it runs on unseen, but like
// the origins' it stands still while they are out of reach.
#pragma once

#include <algorithm>

#include "timeline/state.h"

namespace tidewave::edge {

class SessionClock {
 public:
  // Call at every refresh, with the newest state that has come so far.
  void hear(const timeline::State& newest, Instant now) {
    if (newest.position() > position_) {
      position_ = newest.position();
      clock_ = newest.clock();
      set_at_ = now;
    } else if (now > stops_at_) {
      set_at_ += now - stops_at_;
    }
    stops_at_ = std::max(stops_at_, now + kLongestSilence);
  }

  // Zero before the first entry.
  timeline::StreamClock read(Instant now) const { return if_it_ran_on(std::min(now, stops_at_)); }
  // What it says if the origins are well, and only this edge is cut off.
  timeline::StreamClock if_it_ran_on(Instant now) const {
    return position_ == 0 ? 0s : clock_ + (now - set_at_);
  }

 private:
  static constexpr Duration kLongestSilence = 500ms;

  timeline::Position position_ = 0;
  timeline::StreamClock clock_{};
  Instant set_at_;
  Instant stops_at_;
};

}  // namespace tidewave::edge
