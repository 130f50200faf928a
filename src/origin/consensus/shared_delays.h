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
    longest_ = own_ = std::move(own);
    for (Peer& peer : peers_) {
      peer.is_told = false;
      if (now - peer.heard_at <= ingest::Delays::kRemembered) longest_.merge(peer.delays);
    }
  }
  void hear(std::size_t peer, ingest::Delays delays, Instant now) {
    longest_.merge(delays);
    peers_[peer].delays = std::move(delays);
    peers_[peer].heard_at = now;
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

  ingest::Delays own_;
  ingest::Delays longest_;
  std::array<Peer, kOrigins> peers_;
};

}  // namespace tidewave::origin
