// What a shield passes on of its sites' Ready. Each relay says it twenty times a second, and each origin
// would have to read all of that. Does no I/O and reads no clock.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/time.h"
#include "cache/replication/ready.h"

namespace tidewave::cache {

class ReadyNews {
 public:
  // What has not changed is said again this often: a probe may be lost, and origins forget a silent site.
  static constexpr Duration kRepeat = 200ms;
  // With so many sites there is nearly always news, so it waits for the shield's regular probes.
  static constexpr std::size_t kManySites = 50;

  struct Positions {
    timeline::Position own = 0;
    // An origin drops what lies beyond its own log, so that is repeated until all have reached it.
    timeline::Position of_last_origin = 0;
  };

  // Whether this is worth an early probe. `state` is as for Ready::add().
  bool hear(const std::string& site, const Ready& ready, const timeline::State& state, Positions positions,
            Instant now);
  // For the next probe.
  ReadySites take() { return std::exchange(waiting_, {}); }

 private:
  struct Told {
    Ready ready;  // Of the relay that is furthest.
    Instant repeat_at = Instant::min();
  };

  boost::unordered_flat_map<std::string, Told> told_;
  ReadySites waiting_;
};

}  // namespace tidewave::cache
