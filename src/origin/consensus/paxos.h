// Chooses the log's entries: Multi-Paxos among three.
//
// There are no requests or replies. Each origin publishes its PeerState, and draws conclusions from the
// latest three. Raising one's own promise asks the others for theirs, and accepting an entry offers it to
// them.
//
// Invariant: a position has one chosen entry, which two origins have synced in one ballot. It assumes that
// an origin joins only as may_rejoin() allows, and that a peer's state never goes back to an earlier one.
//
// An entry can set one origin aside. Each later one is then on both others, so either can start from the
// other alone, whatever its disk holds. Three rules make that safe (journal/set-aside.md):
//   1. An origin that is set aside has no part in any quorum: it is not counted, and counts none.
//   2. One peer is enough to start from only while no entry that changes the seats is under way.
//   3. A peer's state counts only if that peer had committed the last such entry.
//
// A leader may pipeline: propose an entry that it has decided on top of those still under way. Only it
// accepts ahead. The others take one entry at a time, each once they have committed the one before, which
// costs them a sync and no round trip. Three rules make that safe (journal/pipelined-commits.md):
//   1. A pipelined entry is a proposal like any other, but only after the entry on which it was decided.
//   2. A leader pipelines only beyond all that a quorum has accepted in other ballots.
//   3. An origin that joins takes over the newest pipeline, as it may have helped to choose all of that.
//
// Does no I/O and reads no clock.
#pragma once

#include <optional>

#include "origin/consensus/vote.h"

namespace tidewave::origin {

// By origin. None for one that has not been heard since this process began.
using PeerStates = std::array<std::optional<PeerState>, kOrigins>;

class Paxos {
 public:
  struct Proposal {
    Ballot ballot;
    Bytes entry;
  };

  // `stored` is what the disk held, and does not vote yet.
  Paxos(std::size_t self, Incarnation incarnation, PeerState stored, const Seats& seats = {},
        const Digest& chain = {});

  std::size_t self() const { return self_; }
  const PeerState& mine() const { return *peer_states_[self_]; }
  const PeerStates& peer_states() const { return peer_states_; }
  const Seats& seats() const { return seats_; }
  bool voting() const { return mine().phase == Phase::kVoting; }
  // The highest position that this origin has accepted an entry for, or knows to be committed.
  Position accepted_position() const;

  void hear(std::size_t peer, PeerState peer_state);
  // The peer has restarted, so its old state no longer binds it.
  void forget(std::size_t peer) { peer_states_[peer].reset(); }
  // The caller has applied the entries up to `position`, which leave these seats and this chain.
  void learn(Position position, const Seats& seats = {}, const Digest& chain = {});
  // The entry of the highest ballot that anybody holds for the next position, or for a later one.
  std::optional<Proposal> best_proposal() const { return best_proposal(mine().committed + 1); }
  std::optional<Proposal> best_proposal(Position position) const;
  // Whether this origin has every entry that an earlier run of it can have helped to choose, as far as the
  // peers heard so far tell. Busy peers may stay ahead of it for ever, with entries that it has had no part
  // in.
  bool has_caught_up() const;
  // Whether the peer votes, and this origin has just what it has, but for an entry that it has only accepted.
  bool is_level_with(std::size_t peer) const;
  // The next entry, once it is chosen.
  std::optional<Bytes> chosen() const;

  // Takes over every promise and accepted entry of the peers, as its own may be lost, and begins to vote.
  void rejoin();
  // What to write to the disk next. Call synced() with it once that is durable.
  HardState to_store() const;
  void synced(const HardState& hard_state);

  bool owns_ballot() const { return mine().hard_state.vote.promised.owner == incarnation_; }
  void campaign();
  // Whether this origin leads, and no entry is under way.
  bool may_propose() const;
  void propose(Bytes entry);
  // Whether this origin leads, and may propose another entry after those that it has under way.
  bool may_pipeline() const;
  // Neither this entry nor one under way may change the seats.
  void pipeline(Pipeline::Stage stage);

 private:
  PeerState& own() { return *peer_states_[self_]; }
  Ballot highest_promise() const;
  // Whether this origin has that peer's accepted entries, or ones that outrank them, or no need for either.
  bool knows_proposal_of(const PeerState& peer_state) const;
  template <class Predicate>
  bool quorum(Predicate holds) const;
  bool promised_by_quorum() const;
  bool has_pipelined_next() const;
  bool has_all_of(const Pipeline& pipeline) const;
  void take_over_pipeline();
  void trim_pipeline();
  void accept(Ballot ballot, Bytes entry);
  void follow_peers();

  std::size_t self_;
  Incarnation incarnation_;
  PeerStates peer_states_;
  Seats seats_;
  Digest chain_;
  Position first_heard_ = 0;  // The highest that a peer had accepted when it was first heard.
};

}  // namespace tidewave::origin
