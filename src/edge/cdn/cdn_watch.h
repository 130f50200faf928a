// Finds out whether the other CDNs work, by calling an edge through each. That also tries the CDN's key.
// Belongs to one loop.
#pragma once

#include "edge/redirect/site_watch.h"
#include "edge/settings.h"

namespace tidewave::edge {

class CdnWatch {
 public:
  CdnWatch(Scheduler& loop, PublicNetwork network) : loop_(loop), network_(network) {}

  // Call every tick. A CDN charges for each request, so a node that has no use for the answer does not ask.
  CdnHealth update(const Configuration& configuration, bool is_needed);
  std::vector<std::string> failed() const;

 private:
  struct Watched {
    std::optional<bool> works;
    bool has_just_failed = false;
    Instant due;
    Handle call;
  };

  void note_answer(const std::string& name, Watched& watched, bool has_answered);

  Scheduler& loop_;
  PublicNetwork network_;
  std::map<std::string, Watched> watched_;  // By name.
};

}  // namespace tidewave::edge
