// Decides when to set a lost origin aside, and when to take it back. It affects only how soon entries are
// chosen and origins join, never which entries.
#pragma once

#include <array>
#include <optional>

#include "base/level.h"
#include "origin/consensus/paxos.h"
#include "origin/consensus/peers.h"

namespace tidewave::origin {

class SeatKeeper {
 public:
  // `set_aside_after` must outlive this, and may change. Zero: never.
  SeatKeeper(const Paxos& paxos, const Peers& peers, const Duration& set_aside_after)
      : paxos_(paxos), peers_(peers), set_aside_after_(set_aside_after) {}

  // Call every kHeartbeat.
  void tick(Instant now);
  // What the next entry should change, if this origin leads.
  std::optional<Seats> change(Level level) const;

  // Whether this origin would set the peer aside. That takes both others, as one link may be all that is cut.
  bool has_lost(std::size_t peer) const;
  void hear(std::size_t peer, bool has_lost_third) { is_lost_to_third_[peers_.third(peer)] = has_lost_third; }
  // Whether the third origin may still act on the word that this one had lost the peer.
  bool may_yet_set_aside(std::size_t peer) const;

  bool votes_within_reach(std::size_t peer) const;
  // Whether this origin and that peer could choose an entry now, as far as the seats and the link go.
  bool is_partner(std::size_t peer) const;

 private:
  bool was_long_gone(std::size_t peer) const;

  const Paxos& paxos_;
  const Peers& peers_;
  const Duration& set_aside_after_;
  Instant ticked_at_;
  std::array<Duration, kOrigins> gone_for_{};
  std::array<std::optional<Instant>, kOrigins> lost_until_;
  std::array<bool, kOrigins> is_lost_to_third_{};
};

}  // namespace tidewave::origin
