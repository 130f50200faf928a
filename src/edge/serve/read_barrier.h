// Keeps every session's playlists from going backwards, across edges, with no state per viewer.
//
// A request is answered only once a probe that left after it arrived has been confirmed by the origins.
// Whatever any edge had served by then was committed by then, so this edge has it too. That rests on the
// order of messages alone, and holds whatever any clock has done.
//
// Belongs to one loop. Does no I/O and reads no clock.
#pragma once

#include <algorithm>

#include "base/time.h"
#include "timeline/state.h"

namespace tidewave::edge {

class ReadBarrier {
 public:
  // `state` holds everything that was committed before `proven`. Refreshes may come in any order.
  void add(const timeline::State& state, Instant proven) {
    if (state.position() > newest_.position()) newest_ = state;
    proven_ = std::max(proven_, proven);
  }

  // Whether newest() holds everything that was committed before a request arrived.
  bool has_proof(Instant arrived) const { return proven_ >= arrived; }
  // Empty before the first refresh.
  const timeline::State& newest() const { return newest_; }

 private:
  timeline::State newest_;
  Instant proven_ = Instant::min();
};

}  // namespace tidewave::edge
