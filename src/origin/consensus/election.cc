#include "origin/consensus/election.h"

#include <algorithm>

namespace tidewave::origin {
namespace {

// An origin that has just woken regains its two links at slightly different times.
constexpr Duration kSteadyContact = 2 * kHeartbeat;
// Each move for this reason is to a clearly shorter link, so the lead cannot go round in a circle.
constexpr Duration kMuchSlower = 100ms;

}  // namespace

std::optional<std::size_t> Election::leader() const {
  if (paxos_.owns_ballot()) return peers_.self();
  const Incarnation owner = paxos_.mine().hard_state.vote.promised.owner;
  for (const std::size_t peer : peers_.others()) {
    if (peers_.incarnation(peer) == owner && peers_.contact(peer) && paxos_.seats().aside != peer)
      return peer;
  }
  return std::nullopt;
}

bool Election::leaderless() const {
  const auto steady = [&](std::size_t peer) { return peers_.contact(peer) >= kSteadyContact; };
  const auto lead = leader();
  // Where all are short of time, whoever leads is the slowest, and the lead would never come to rest.
  const auto is_quicker = [&](std::size_t peer) {
    const bool would_be_as_busy = busy_[*lead] && (busy_[peer] || !load_.has_time_to_lead());
    return !would_be_as_busy && peers_.round_trip(*lead) > peers_.round_trip(peer) + kMuchSlower;
  };
  const auto would_do_better = [&](std::size_t peer) {
    return steady(peer) && paxos_.seats().aside != peer && (!lead || is_quicker(peer));
  };
  return paxos_.voting() && !paxos_.owns_ballot() && std::ranges::any_of(peers_.others(), would_do_better);
}

bool Election::should_campaign() const {
  const PeerState& mine = paxos_.mine();
  const auto complains = [&](std::size_t peer) {
    const auto& theirs = paxos_.peer_states()[peer];
    return complaints_[peer] && theirs && peers_.contact(peer) && theirs->committed <= mine.committed &&
           theirs->hard_state.vote.promised == mine.hard_state.vote.promised;
  };
  const auto aside = paxos_.seats().aside;
  if (!paxos_.voting() || paxos_.owns_ballot() || aside == peers_.self()) return false;
  // No other origin can lead while the partner starts, and that then joins with this ballot.
  if (aside) {
    const auto& partner = paxos_.peer_states()[peers_.third(*aside)];
    if (partner && partner->phase != Phase::kVoting) return true;
  }
  return std::ranges::any_of(peers_.others(), complains);
}

}  // namespace tidewave::origin
