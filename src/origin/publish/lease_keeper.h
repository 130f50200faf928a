// Ends the membership of joined edges that have fallen silent.
//
// An edge renews its lease by the reports of free places that it sends anyway, so renewing costs no message
// and no entry. One that asks to start, and is told to wait, renews it too. Each origin counts silence in
// memory, and only while it could have heard the edge: leases pause while it has no quorum or misses shields,
// and begin afresh when it restarts. The fault may still be this origin's own, so it only reports the silent
// ones, and it takes two origins to evict one.
#pragma once

#include <map>
#include <set>

#include "origin/consensus/replica.h"
#include "overload/routing/places.h"

namespace tidewave::origin {

// A shield posts here the names of the members that it has told to wait, one on each line.
inline constexpr const char* kWaitingEdgesPath = "/waiting-edges";

class LeaseKeeper {
 public:
  LeaseKeeper(Scheduler& scheduler, const CommittedLog& log, Replica& replica, const ShieldContact& shields,
              const overload::PlacesTable& places)
      : scheduler_(scheduler),
        log_(log),
        replica_(replica),
        shields_(shields),
        places_(places),
        origin_(replica.peers().member(replica.peers().self()).name) {
    tick();
  }

  // Such members cannot start, and so report nothing.
  void hear_waiting(std::string_view names);

 private:
  struct Lease {
    overload::EdgeId id = 0;
    Duration length{};
    Duration silence{};
    bool was_heard = false;  // By this process.
  };
  struct Site {
    std::shared_ptr<const timeline::Membership::Edges> edges;
    std::vector<Lease> leases;  // One for each of them.
  };

  void tick();
  timeline::ExpireLeases count_silence(Instant now);
  void follow(const timeline::Membership& membership);
  void submit(timeline::ChangeMembership change);

  Scheduler& scheduler_;
  const CommittedLog& log_;
  Replica& replica_;
  const ShieldContact& shields_;
  const overload::PlacesTable& places_;
  std::string origin_;
  std::map<std::string, Site> sites_;
  std::set<std::string, std::less<>> waiting_;  // Since silence was last counted.
  Duration last_departure_ = Duration::min();
  bool is_submitting_ = false;
  Handle tick_;
};

}  // namespace tidewave::origin
