// Turns the edges' pressure reports into ceilings in the timeline. Every origin listens. The leader acts at
// once, and the others if it does not, since it may be cut off from the shields.
#pragma once

#include <map>
#include <set>
#include <span>

#include "cache/replication/throttle.h"
#include "origin/consensus/replica.h"
#include "origin/consensus/shield_contact.h"
#include "overload/lowering/governor.h"

namespace tidewave::origin {

class CeilingKeeper {
 public:
  CeilingKeeper(Scheduler& scheduler, const CommittedLog& log, Replica& replica, const ShieldContact& shields)
      : scheduler_(scheduler), log_(log), replica_(replica), shields_(shields) {
    tick();
  }

  void hear(std::span<const overload::Report> reports);

 private:
  struct Wish {
    std::uint64_t bandwidth = 0;
    Instant since;
  };

  void tick();
  void submit_changes();
  overload::Ceilings left_undone(const overload::Ceilings& changes, const overload::Ceilings& in_force);

  Scheduler& scheduler_;
  const CommittedLog& log_;
  Replica& replica_;
  const ShieldContact& shields_;
  overload::Governor governor_;
  std::map<std::string, Wish> wishes_;  // By site.
  std::set<std::string> unanswered_;    // The sites whose change is being committed.
  // Each look goes through all sites, and when links are full every probe from every shield is urgent.
  cache::Throttle urgent_look_{scheduler_, 10ms, [this] { submit_changes(); }};
  Handle tick_;
  Handle second_look_;
};

}  // namespace tidewave::origin
