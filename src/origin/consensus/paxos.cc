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

Paxos::Paxos(std::size_t self, Incarnation incarnation, PeerState stored, const Seats& seats,
             const Digest& chain)
    : self_(self), incarnation_(incarnation) {
  peer_states_[self] = std::move(stored);
  learn(mine().committed, seats, chain);
}

Position Paxos::accepted_position() const {
  return std::max(mine().committed, mine().hard_state.last_accepted());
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
    first_heard_ = std::max({first_heard_, peer_state.committed, peer_state.hard_state.last_accepted()});
  peer_states_[peer] = std::move(peer_state);
  follow_peers();
}

void Paxos::learn(Position position, const Seats& seats, const Digest& chain) {
  assert(position >= mine().committed);
  seats_ = seats;
  chain_ = chain;
  own().committed = position;
  if (mine().hard_state.vote.accepted <= position) own().hard_state.proposal = {};
  trim_pipeline();
  follow_peers();
}

void Paxos::trim_pipeline() {
  std::optional<Pipeline>& pipeline = own().hard_state.pipeline;
  const Position next = mine().committed + 1;
  if (!pipeline || pipeline->first > next) return;
  const Pipeline::Stage* stage = pipeline->at(next);
  if (stage == nullptr || stage->previous != chain_) return pipeline.reset();
  const auto done = static_cast<std::ptrdiff_t>(next - std::exchange(pipeline->first, next));
  pipeline->stages.erase(pipeline->stages.begin(), pipeline->stages.begin() + done);
}

std::optional<Bytes> Paxos::chosen() const {
  const std::optional<Proposal> best = best_proposal();
  if (!best) return std::nullopt;
  const Position next = mine().committed + 1;
  const Vote& own_vote = mine().hard_state.vote;
  for (const auto& candidate : peer_states_) {
    if (!candidate) continue;
    // An entry under a higher promise may have been taken over in rejoin(), against that promise.
    const Ballot ballot = candidate->synced.accepted_in;
    const auto agrees = [&](const PeerState& peer_state) {
      const Vote& vote = peer_state.synced;
      return vote.promised == ballot && vote.accepted_in == ballot && vote.covers(next);
    };
    // Every ballot after the one that chose an entry proposes the same entry.
    if (best->ballot >= ballot && quorum(agrees)) return best->entry;
    // A peer that has gone on to a later entry of this origin's pipeline has committed those before it.
    const Vote& theirs = candidate->synced;
    if (has_pipelined_next() && best->ballot == own_vote.accepted_in && ballot == own_vote.accepted_in &&
        theirs.accepted > next && own_vote.covers(theirs.accepted)) {
      return best->entry;
    }
  }
  return std::nullopt;
}

void Paxos::rejoin() {
  assert(!voting());
  own().hard_state.vote.promised = highest_promise();
  own().hard_state.vote.through = 0;
  if (const auto best = best_proposal()) accept(best->ballot, best->entry);
  take_over_pipeline();
  own().phase = Phase::kVoting;
}

// Nothing that an older pipeline has beyond the beginning of a newer one can have been chosen.
void Paxos::take_over_pipeline() {
  std::optional<Pipeline>& taken = own().hard_state.pipeline;
  const auto rank = [](const Pipeline& pipeline) { return std::pair(pipeline.ballot, pipeline.last()); };
  for (const auto& peer_state : peer_states_) {
    if (!peer_state) continue;
    const std::optional<Pipeline>& theirs = peer_state->hard_state.pipeline;
    if (theirs && has_all_of(*theirs) && (!taken || rank(*theirs) > rank(*taken))) taken = theirs;
  }
  trim_pipeline();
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
  return voting() && owns_ballot() && promised_by_quorum() && !best_proposal() && !has_pipelined_next();
}

// Also if that entry has become void, as a ballot proposes only one entry for a position.
bool Paxos::has_pipelined_next() const {
  const Vote& vote = mine().hard_state.vote;
  return vote.accepted_in == vote.promised && vote.through > mine().committed;
}

bool Paxos::may_pipeline() const {
  const Vote& vote = mine().hard_state.vote;
  const std::optional<Pipeline>& pipeline = mine().hard_state.pipeline;
  const Position last = accepted_position();
  if (!voting() || !owns_ballot() || seats_.aside || last == mine().committed) return false;
  if (vote.accepted_in != vote.promised || last != std::max(vote.accepted, vote.through) ||
      (pipeline && pipeline->ballot != vote.promised)) {
    return false;
  }
  return quorum([&](const PeerState& peer_state) {
    return peer_state.synced.promised == vote.promised &&
           std::max(peer_state.committed, peer_state.hard_state.last_accepted()) <= last;
  });
}

void Paxos::pipeline(Pipeline::Stage stage) {
  assert(may_pipeline() && !stage.entry.empty());
  const Position position = accepted_position() + 1;
  HardState& hard_state = own().hard_state;
  if (!hard_state.pipeline) hard_state.pipeline = Pipeline{hard_state.vote.promised, position};
  hard_state.pipeline->stages.push_back(std::move(stage));
  hard_state.vote.through = position;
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

std::optional<Paxos::Proposal> Paxos::best_proposal(Position position) const {
  std::optional<Proposal> best;
  const auto consider = [&](Ballot ballot, const Bytes& entry) {
    if (!entry.empty() && (!best || ballot > best->ballot)) best = Proposal{ballot, entry};
  };
  for (const auto& peer_state : peer_states_) {
    if (!peer_state) continue;
    const HardState& theirs = peer_state->hard_state;
    if (theirs.vote.accepted == position) consider(theirs.vote.accepted_in, theirs.proposal);
    const Pipeline::Stage* stage = theirs.pipeline ? theirs.pipeline->at(position) : nullptr;
    if (stage != nullptr && (position > mine().committed + 1 || stage->previous == chain_))
      consider(theirs.pipeline->ballot, stage->entry);
  }
  return best;
}

bool Paxos::has_all_of(const Pipeline& pipeline) const {
  Position position = pipeline.first;
  return std::ranges::all_of(pipeline.stages, [&](const Pipeline::Stage& stage) {
    return position++ <= mine().committed || !stage.entry.empty();
  });
}

bool Paxos::knows_proposal_of(const PeerState& peer_state) const {
  if (const auto& pipeline = peer_state.hard_state.pipeline; pipeline && !has_all_of(*pipeline)) return false;
  const Vote& vote = peer_state.hard_state.vote;
  if (vote.accepted <= std::max(peer_state.committed, mine().committed)) return true;
  const std::optional<Proposal> best = best_proposal();
  return best && vote.accepted == mine().committed + 1 && best->ballot >= vote.accepted_in;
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
         std::max(theirs->committed, theirs->hard_state.last_accepted()) >= mine().committed &&
         knows_proposal_of(*theirs);
}

// An origin forgets its proposal for a position once it has committed that, so one that is ahead cannot tell.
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
  hard_state.vote.through = 0;
  hard_state.proposal = std::move(entry);
}

void Paxos::follow_peers() {
  if (!voting()) return;
  const Ballot promised = own().hard_state.vote.promised = highest_promise();
  const std::optional<Proposal> best = best_proposal();
  if (!best || has_pipelined_next()) return;
  // A follower accepts what was proposed in this ballot. Its leader first finishes what an earlier one began.
  if (best->ballot == promised || (owns_ballot() && promised_by_quorum())) {
    accept(promised, best->entry);
  }
}

}  // namespace tidewave::origin
