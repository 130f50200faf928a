// Gets entries, proposals and submissions to the peers. What is small goes in every Message. What is large
// goes once, in a LogBatch, so that no size can keep messages from arriving in time.
//
// Invariant: a peer has at most one batch under way, beside one for each pipelined entry.
#pragma once

#include "origin/consensus/committed_log.h"
#include "origin/consensus/election.h"
#include "origin/consensus/submissions.h"

namespace tidewave::origin {

class ReplicationSender {
 public:
  struct Context {
    Scheduler& scheduler;
    Transport& transport;
    const Peers& peers;
    const Paxos& paxos;
    const Election& election;
    const CommittedLog& log;
    const Submissions& submissions;
  };

  explicit ReplicationSender(const Context& context) : context_(context) {}

  // Adds what `peer` needs to a message that has this origin's state, and sends what does not fit.
  void pack(std::size_t peer, Message& message);
  // Call every heartbeat.
  void tick();
  // What was sent to `peer` may be lost.
  void forget(std::size_t peer) { links_[peer] = {}; }

 private:
  // What the last batches held, which the peer needs time to show.
  struct Sent {
    Position entry = 0;
    std::pair<Ballot, Position> proposal;
    std::uint64_t serial = 0;
    std::pair<Ballot, Position> stage;
  };
  struct Link {
    Handle call;
    std::map<std::pair<Ballot, Position>, Handle> stage_calls;
    Sent sent;
    Instant done_at;
  };

  void add_entries(std::size_t peer, Message& message);
  // `overdue`: also what the peer usually has from elsewhere.
  void send(std::size_t peer, bool overdue);
  void send_stages(std::size_t peer, const PeerState& theirs);
  Handle post(std::size_t peer, const LogBatch& batch, Transport::Done done);
  LogBatch empty_batch() const;
  LogBatch fill(std::size_t peer, const PeerState& theirs, bool overdue);

  Context context_;
  std::array<Link, kOrigins> links_;
};

}  // namespace tidewave::origin
