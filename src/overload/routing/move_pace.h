// How fast playing viewers may be moved to other edges, each of whom costs those a handshake.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace tidewave::overload {

// An edge offers no more spare places than it can shake hands for in this time. A lost site's viewers come
// within 2 s, and then wait for a second at most.
inline constexpr Duration kTimeToGreet = 3s;
// A new connection takes three round trips, and starts slowly. On a longer path than this, a move to another
// site would cost a viewer more of its buffer than it saves.
inline constexpr Duration kLongestTripToShed = 250ms;

// For each of `senders` that share so many spare places of another site.
inline double sheds_a_second(double spare, double senders) {
  return spare / to_seconds(kTimeToGreet) / std::max(1.0, senders);
}

// Likewise within a site, where a few must go at once to spare it a ceiling.
inline double moves_a_second(double spare, double senders) {
  constexpr double kFew = 200;
  return std::max(std::min(spare, kFew), sheds_a_second(spare, senders));
}

}  // namespace tidewave::overload
