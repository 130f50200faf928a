// How many of the caches below say that their fills meet queues. In a large fleet a few always do, as their
// own uplinks are full, and that says nothing of the links up here. Reads no clock.
#pragma once

#include <map>
#include <string>

#include "base/caller.h"
#include "base/time.h"

namespace tidewave::cache {

class Complaints {
 public:
  // Notes a fill. True if it complains, and so have many of the callers in its role.
  bool are_common(const Caller& caller, bool complains, Instant now);

 private:
  // By name, when each was last heard.
  struct Callers {
    std::map<std::string, Instant> all;
    std::map<std::string, Instant> complaining;
    Instant next_sweep = Instant::min();
  };

  std::map<Role, Callers> by_role_;
};

}  // namespace tidewave::cache
