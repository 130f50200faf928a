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
    combine();
  }
  void hear(std::size_t peer, ingest::Delays delays, Instant now) {
    peers_[peer].delays = std::move(delays);
    peers_[peer].heard_at = now;
    combine();
  }
  std::optional<ingest::Delays> take_news_for(std::size_t peer) {
    return std::exchange(peers_[peer].is_told, true) ? std::nullopt : std::optional(own_);
  }
  const ingest::Delays& longest() const { return longest_; }

 private:
  struct Peer {
    ingest::Delays delays;
    Instant heard_at;
    bool is_told = false;
  };

  void combine() {
    longest_ = {own_.channels};
    for (const Peer& peer : peers_) {
      longest_.merge(peer.delays);
      for (const Peer& other : peers_)
        longest_.merge_copies(peer.delays, &other == &peer ? own_ : other.delays);
    }
  }

  ingest::Delays own_;
  ingest::Delays longest_;
  std::array<Peer, kOrigins> peers_;
};

}  // namespace tidewave::origin
