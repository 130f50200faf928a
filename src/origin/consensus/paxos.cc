#include "origin/consensus/paxos.h"

#include <algorithm>
#include <cassert>

namespace tidewave::origin {

template <class Predicate>
bool Paxos::quorum(Predicate holds) const {
  std::size_t count = 0;
  for (std::size_t origin = 0; origin < kOrigins; ++origin) {
    const auto& peer_state = peer_states_[origin];
    if (!peer_state || peer_state->phase != Phase::kVoting) continue;
    if (!seats_.are_held_by(self_, origin)) continue;
    // An older state may be of a process whose successor has joined without this origin's knowledge.
    if (peer_state->committed < seats_.since) continue;
    if (holds(*peer_state)) ++count;
  }
  return count >= kQuorum;
}

Paxos::Paxos(std::size_t self, Incarnation incarnation, PeerState stored, const Seats& seats)
    : self_(self), incarnation_(incarnation) {
  peer_states_[self] = std::move(stored);
  learn(mine().committed, seats);
}

Position Paxos::accepted_position() const {
  return std::max(mine().committed, mine().hard_state.vote.accepted);
}

void Paxos::hear(std::size_t peer, PeerState peer_state) {
  assert(peer != self_);
  for (std::size_t other = 0; other < kOrigins; ++other) {
    std::uint64_t& known = own().hard_state.generations[other];
    const std::uint64_t told = peer_state.hard_state.generations[other];
    if (other != self_) {
      known = std::max(known, told);
    } else if (!voting() && told > known) {
      own().phase = Phase::kBlank;
      known = told;
    }
  }
  if (!peer_states_[peer])
    first_heard_ = std::max({first_heard_, peer_state.committed, peer_state.hard_state.vote.accepted});
  peer_states_[peer] = std::move(peer_state);
  follow_peers();
}

void Paxos::learn(Position position, const Seats& seats) {
  assert(position >= mine().committed);
  seats_ = seats;
  own().committed = position;
  if (mine().hard_state.vote.accepted <= position) own().hard_state.proposal = {};
  follow_peers();
}

std::optional<Bytes> Paxos::chosen() const {
  const HardState* best = best_proposal();
  if (best == nullptr) return std::nullopt;
  for (const auto& candidate : peer_states_) {
    if (!candidate) continue;
    // An entry under a higher promise may have been taken over in rejoin(), against that promise.
    const Ballot ballot = candidate->synced.accepted_in;
    const Vote wanted{.promised = ballot, .accepted_in = ballot, .accepted = mine().committed + 1};
    const auto agrees = [&](const PeerState& peer_state) { return peer_state.synced == wanted; };
    // Every ballot after the one that chose an entry proposes the same entry.
    if (best->vote.accepted_in >= ballot && quorum(agrees)) return best->proposal;
  }
  return std::nullopt;
}

void Paxos::rejoin() {
  assert(!voting());
  own().hard_state.vote.promised = highest_promise();
  if (const HardState* best = best_proposal()) accept(best->vote.accepted_in, best->proposal);
  own().phase = Phase::kVoting;
}

HardState Paxos::to_store() const {
  assert(voting());
  HardState hard_state = mine().hard_state;
  ++hard_state.generations[self_];
  return hard_state;
}

void Paxos::synced(const HardState& hard_state) {
  // Writes do not overlap, so a disk never takes an earlier vote after a later one.
  assert(voting() && hard_state.generations[self_] == mine().hard_state.generations[self_] + 1);
  own().synced = hard_state.vote;
  own().hard_state.generations[self_] = hard_state.generations[self_];
  follow_peers();
}

void Paxos::campaign() {
  assert(voting());
  Ballot& promised = own().hard_state.vote.promised;
  promised = {promised.round + 1, incarnation_};
}

bool Paxos::may_propose() const {
  return voting() && owns_ballot() && promised_by_quorum() && best_proposal() == nullptr;
}

void Paxos::propose(Bytes entry) {
  assert(may_propose() && !entry.empty());
  accept(mine().hard_state.vote.promised, std::move(entry));
}

Ballot Paxos::highest_promise() const {
  Ballot highest;
  for (const auto& peer_state : peer_states_) {
    if (peer_state) highest = std::max(highest, peer_state->hard_state.vote.promised);
  }
  return highest;
}

const HardState* Paxos::best_proposal() const {
  const HardState* best = nullptr;
  for (const auto& peer_state : peer_states_) {
    if (!peer_state || peer_state->hard_state.proposal.empty()) continue;
    const Vote& vote = peer_state->hard_state.vote;
    if (vote.accepted != mine().committed + 1) continue;
    if (best == nullptr || vote.accepted_in > best->vote.accepted_in) best = &peer_state->hard_state;
  }
  return best;
}

bool Paxos::knows_proposal_of(const PeerState& peer_state) const {
  const Vote& vote = peer_state.hard_state.vote;
  if (vote.accepted <= std::max(peer_state.committed, mine().committed)) return true;
  const HardState* best = best_proposal();
  return best != nullptr && best->vote.accepted == vote.accepted &&
         best->vote.accepted_in >= vote.accepted_in;
}

bool Paxos::has_caught_up() const {
  const auto is_level = [this](const std::optional<PeerState>& peer_state) {
    return !peer_state || (peer_state->committed <= mine().committed && knows_proposal_of(*peer_state));
  };
  return mine().committed >= first_heard_ || std::ranges::all_of(peer_states_, is_level);
}

bool Paxos::is_level_with(std::size_t peer) const {
  const auto& theirs = peer_states_[peer];
  return theirs && theirs->phase == Phase::kVoting && theirs->committed <= mine().committed &&
         std::max(theirs->committed, theirs->hard_state.vote.accepted) >= mine().committed &&
         knows_proposal_of(*theirs);
}

// An origin accepts only the entry after its committed ones, so one that is not ahead holds no later
// proposal.
bool Paxos::promised_by_quorum() const {
  return quorum([&](const PeerState& peer_state) {
    return peer_state.synced.promised == mine().hard_state.vote.promised &&
           peer_state.committed <= mine().committed && knows_proposal_of(peer_state);
  });
}

void Paxos::accept(Ballot ballot, Bytes entry) {
  HardState& hard_state = own().hard_state;
  hard_state.vote.accepted_in = ballot;
  hard_state.vote.accepted = mine().committed + 1;
  hard_state.proposal = std::move(entry);
}

void Paxos::follow_peers() {
  if (!voting()) return;
  const Ballot promised = own().hard_state.vote.promised = highest_promise();
  const HardState* best = best_proposal();
  if (best == nullptr) return;
  // A follower accepts what was proposed in this ballot. Its leader first finishes what an earlier one began.
  if (best->vote.accepted_in == promised || (owns_ballot() && promised_by_quorum())) {
    accept(promised, best->proposal);
  }
}

}  // namespace tidewave::origin
