// The stream clock as an edge knows it, by which sessions expire. Between entries it runs on unseen, but like
// the origins' it stands still while they are out of reach.
#pragma once

#include <algorithm>

#include "timeline/state.h"

namespace tidewave::edge {

class SessionClock {
 public:
  // Call at every refresh, with the newest state that has come so far. A stale parent answers too, so only
  // `began` shows until when the origins were in reach.
  void hear(const timeline::State& newest, Instant began, Instant received) {
    const Duration silence = std::max(began, stops_at_) - stops_at_;
    stops_at_ = std::max(stops_at_, began + kLongestSilence);
    if (newest.position() > position_) {
      position_ = newest.position();
      clock_ = newest.clock();
      set_at_ = std::min(received, stops_at_);
    } else {
      set_at_ += silence;
    }
  }

  // Zero before the first entry.
  timeline::StreamClock read(Instant now) const { return if_it_ran_on(std::min(now, stops_at_)); }
  // What it says if the origins are well, and only this edge is cut off.
  timeline::StreamClock if_it_ran_on(Instant now) const {
    return position_ == 0 ? 0s : clock_ + (now - set_at_);
  }

 private:
  static constexpr Duration kLongestSilence = 1s;

  timeline::Position position_ = 0;
  timeline::StreamClock clock_{};
  Instant set_at_;
  Instant stops_at_;
};

}  // namespace tidewave::edge
