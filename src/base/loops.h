// The setting that origins and shields have for the threads beside their role's.
#pragma once

#include "base/settings.h"

namespace tidewave {

inline void describe_loops(SettingVisitor& visit, std::int64_t& loops) {
  visit.number(
      "loops", loops, {0, 256},
      "Threads that receive, check, encrypt and send segments. As many others make TLS handshakes, at a "
      "lower priority. 0 is one for each core, and 8 at most. With 1, segments stay on the node's main "
      "thread. A change needs a restart.");
}

}  // namespace tidewave
