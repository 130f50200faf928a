// Decides when to campaign. It affects only how soon entries are chosen, never which.
//
// An origin that reaches the leader badly or not at all does not campaign itself. It says so, and a peer that
// hears it campaigns. So a leader that is gone is replaced by either survivor, one cut link moves the lead to
// the origin that reaches both others, and an origin that is isolated or keeps stalling disturbs nobody.
// While one is set aside and another starts, the third waits for no such word.
#pragma once

#include <optional>

#include "origin/consensus/loop_load.h"
#include "origin/consensus/paxos.h"
#include "origin/consensus/peers.h"

namespace tidewave::origin {

class Election {
 public:
  Election(const Paxos& paxos, const Peers& peers, const LoopLoad& load)
      : paxos_(paxos), peers_(peers), load_(load) {}

  // The owner of the promised ballot, if it is this origin, or in contact and not set aside.
  std::optional<std::size_t> leader() const;
  // What to tell the peers as Message::leaderless.
  bool leaderless() const;
  void hear(std::size_t peer, bool leaderless, bool is_busy) {
    complaints_[peer] = leaderless;
    busy_[peer] = is_busy;
  }
  bool should_campaign() const;

 private:
  const Paxos& paxos_;
  const Peers& peers_;
  const LoopLoad& load_;
  std::array<bool, kOrigins> complaints_{};
  std::array<bool, kOrigins> busy_{};
};

}  // namespace tidewave::origin
