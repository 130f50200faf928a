// The state of the timeline from which an edge answers the sessions whose home it is.
//
// Invariant: it never goes back, and all loops share it, so no reply at home is older than one before it.
// Safe on any thread. Reading an unchanged state takes no lock.
#pragma once

#include <atomic>
#include <mutex>

#include "base/time.h"
#include "timeline/state.h"

namespace tidewave::edge {

class HomeTimeline {
 public:
  explicit HomeTimeline(Instant process_started) : process_started_(process_started) {}

  // An earlier process of this node may have served anything that was committed before this.
  Instant process_started() const { return process_started_; }
  timeline::Position position() const { return position_.load(); }

  void raise_to(const timeline::State& state) {
    if (state.position() <= position()) return;
    const std::lock_guard lock(mutex_);
    if (state.position() <= state_.position()) return;
    state_ = state;
    position_.store(state.position());
  }

  // Brings a loop's own copy up to date.
  void update(timeline::State& copy) const {
    if (copy.position() == position()) return;
    const std::lock_guard lock(mutex_);
    copy = state_;
  }

 private:
  const Instant process_started_;
  mutable std::mutex mutex_;
  timeline::State state_;
  std::atomic<timeline::Position> position_ = 0;
};

}  // namespace tidewave::edge
