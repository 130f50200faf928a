// Finds out whether this node can reach any of some shields, before the operator takes the others away.
// Belongs to one loop.
#pragma once

#include <list>
#include <vector>

#include "base/ports.h"

namespace tidewave::node {

class ShieldTrials {
 public:
  using Done = std::function<void(bool reached)>;

  explicit ShieldTrials(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Greets the first, and the others only if that one does not answer soon, since a whole fleet is asked.
  void run(Transport& transport, const std::vector<Address>& shields, Duration limit, Done done);

 private:
  struct Trial {
    Done done;
    std::list<Handle> pending;
  };

  void end(std::list<Trial>::iterator trial, bool reached);

  Scheduler& scheduler_;
  std::list<Trial> trials_;
};

}  // namespace tidewave::node
