// Decides when published slots are released for listing (timeline/release.h). Every origin keeps the times,
// and the leader acts.
//
// A site gets a slot when one of its relays vouches for it, and otherwise when it is `release_within` old.
// One that has said nothing lately is not waited for. One entry serves all the sites that are ready.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <list>

#include "cache/replication/ready.h"
#include "origin/consensus/replica.h"
#include "origin/settings.h"

namespace tidewave::origin {

class Releaser {
 public:
  Releaser(Scheduler& scheduler, const CommittedLog& log, Replica& replica, const Settings& settings)
      : scheduler_(scheduler), log_(log), replica_(replica), settings_(settings) {
    follow();
  }

  // Call whenever the log has grown.
  void follow();
  void hear(const std::string& site, const cache::Ready& ready);

 private:
  struct Commit {
    Position position = 0;
    Instant at;
  };
  struct Site {
    cache::Ready ready;
    Instant heard_at;
  };

  void tick();
  // Both give the time until the next tick.
  Duration act_as_leader();
  Duration act_as_follower();
  timeline::Release due(const timeline::Releases& expected);
  Position due_to_unheard_sites() const;
  void submit(const timeline::Release& change);
  Position committed_by(Instant time) const;

  Scheduler& scheduler_;
  const CommittedLog& log_;
  Replica& replica_;
  const Settings& settings_;
  std::deque<Commit> commits_;
  boost::unordered_flat_map<std::string, Site> sites_;
  bool is_ticking_ = false;
  std::list<timeline::Release> unanswered_;
  std::optional<timeline::Release> left_to_leader_;  // At the last tick.
  Handle tick_;
};

}  // namespace tidewave::origin
