// Decides when published slots are released for listing (timeline/release.h). Every origin keeps the times,
// and the leader acts.
//
// A site gets a slot when one of its relays vouches for it, and otherwise when it is `release_within` old.
// One that has said nothing lately is not waited for.
#pragma once

#include <deque>
#include <map>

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
  // A relay of the site vouches for the entries up to `through`.
  void hear(const std::string& site, Position through);

 private:
  struct Commit {
    Position position = 0;
    Instant at;
  };
  struct Site {
    Position ready = 0;
    Instant heard_at;
  };

  void tick();
  timeline::Release due(Instant now);
  void limit_to_lifting_holds(timeline::Release& change) const;
  Duration soonest() const;
  Position committed_by(Instant time) const;

  Scheduler& scheduler_;
  const CommittedLog& log_;
  Replica& replica_;
  const Settings& settings_;
  std::deque<Commit> commits_;
  std::map<std::string, Site> sites_;
  bool is_ticking_ = false;
  bool is_unanswered_ = false;
  Handle tick_;
};

}  // namespace tidewave::origin
