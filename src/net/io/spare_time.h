// How the servers of one loop keep strangers to the time that others leave. Reads no clock.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace tidewave::net {

// One part in `parts` of the time: each use is followed by a rest.
class TimeShare {
 public:
  explicit TimeShare(int parts) : parts_(parts) {}

  bool is_due(Instant now) const { return now >= rests_until_; }
  void spend(Duration used, Instant now) {
    rests_until_ = std::min(std::max(rests_until_, now) + (parts_ - 1) * used, now + kLongestRest);
  }

 private:
  // A pause of the process looks like a long use.
  static constexpr Duration kLongestRest = 250ms;

  int parts_;
  Instant rests_until_;
};

struct SpareTime {
  int servers_behind = 0;       // With requests that their last round did not reach.
  int servers_connecting = 0;   // With handshakes or newcomers waiting.
  TimeShare for_connecting{4};  // While a server is behind.
  TimeShare for_the_costly{8};  // While one is behind or connecting.
};

}  // namespace tidewave::net
