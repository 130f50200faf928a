// The delays that the three origins have measured, for whichever of them leads.
#pragma once

#include <optional>
#include <utility>

#include "ingest/ledger/delays.h"
#include "origin/consensus/vote.h"

namespace tidewave::origin {

class SharedDelays {
 public:
  // Call every heartbeat, with this origin's.
  void measured(ingest::Delays own, Instant now) {
    own_ = std::move(own);
    for (Peer& peer : peers_) {
      peer.is_told = false;
      if (now - peer.heard_at > ingest::Delays::kRemembered) peer.delays = {};
    }
    longest_.reset();
  }
  void hear(std::size_t peer, ingest::Delays delays, Instant now) {
    peers_[peer].delays = std::move(delays);
    peers_[peer].heard_at = now;
    longest_.reset();
  }
  std::optional<ingest::Delays> take_news_for(std::size_t peer) {
    return std::exchange(peers_[peer].is_told, true) ? std::nullopt : std::optional(own_);
  }
  const ingest::Delays& longest() const {
    if (!longest_) longest_ = combined();
    return *longest_;
  }

 private:
  struct Peer {
    ingest::Delays delays;
    Instant heard_at;
    bool is_told = false;
  };

  ingest::Delays combined() const {
    ingest::Delays all{own_.channels};
    for (const Peer& peer : peers_) {
      all.merge(peer.delays);
      for (const Peer& other : peers_) all.merge_copies(peer.delays, &other == &peer ? own_ : other.delays);
    }
    return all;
  }

  ingest::Delays own_;
  mutable std::optional<ingest::Delays> longest_;  // Made when needed, which is mostly at the leader.
  std::array<Peer, kOrigins> peers_;
};

}  // namespace tidewave::origin
