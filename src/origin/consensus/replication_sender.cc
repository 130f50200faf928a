#include "origin/consensus/replication_sender.h"

#include <numeric>

#include "base/codec.h"

namespace tidewave::origin {
namespace {

// The most that a message holds of each of the three.
constexpr std::size_t kSmall = 64 << 10;
// Entries are added until they hold so many bytes.
constexpr std::size_t kUsualCatchUp = 16 << 10;
constexpr std::size_t kBulkCatchUp = 1 << 20;

constexpr double kSlowestLink = 250e3;  // Bytes a second.
constexpr Duration kLeastTimeout = 1s;
constexpr Duration kResend = 1s;

std::size_t size_of(const std::vector<Bytes>& entries) {
  return std::transform_reduce(entries.begin(), entries.end(), std::size_t{0}, std::plus(),
                               std::mem_fn(&Bytes::size));
}

bool is_large(const std::vector<Submission>& batch) {
  const auto size = [](const Submission& submission) {
    return submission.fact ? submission.fact->size() : 0;
  };
  return std::transform_reduce(batch.begin(), batch.end(), std::size_t{0}, std::plus(), size) > kSmall;
}

// The entries after `position` that a message takes.
std::vector<Bytes> small_entries(const CommittedLog& log, Position position) {
  std::vector<Bytes> entries = log.entries_after(position, kUsualCatchUp);
  if (size_of(entries) > kSmall) entries.pop_back();
  return entries;
}

}  // namespace

void ReplicationSender::pack(std::size_t peer, Message& message) {
  if (context_.peers.contact(peer)) add_entries(peer, message);
  if (context_.election.leader() == peer) message.submissions = context_.submissions.batch();
  if (Bytes& proposal = message.peer_state.hard_state.proposal; proposal.size() > kSmall) proposal = {};
  if (auto& pipeline = message.peer_state.hard_state.pipeline) {
    for (Pipeline::Stage& stage : pipeline->stages) stage.entry = {};
  }
  if (is_large(message.submissions))
    message.batched_from = std::exchange(message.submissions, {}).front().serial;
  send(peer, /*overdue=*/false);
}

void ReplicationSender::add_entries(std::size_t peer, Message& message) {
  const CommittedLog& log = context_.log;
  const auto& theirs = context_.paxos.peer_states()[peer];
  if (!theirs || theirs->committed >= log.position()) return;
  message.too_far_behind = !log.has_entries_after(theirs->committed);
  if (message.too_far_behind) return;
  message.first_entry = theirs->committed + 1;
  message.entries = small_entries(log, theirs->committed);
}

void ReplicationSender::tick() {
  for (const std::size_t peer : context_.peers.others()) {
    Link& link = links_[peer];
    if (!link.call && context_.scheduler.now() - link.done_at >= kResend)
      link.sent = {.stage = link.sent.stage};
    send(peer, /*overdue=*/true);
  }
}

void ReplicationSender::send(std::size_t peer, bool overdue) {
  const Peers& peers = context_.peers;
  const auto& theirs = context_.paxos.peer_states()[peer];
  if (!theirs || !peers.contact(peer)) return;
  if (overdue || context_.paxos.owns_ballot()) send_stages(peer, *theirs);
  if (links_[peer].call) return;
  const LogBatch batch = fill(peer, *theirs, overdue);
  if (batch.entries.empty() && batch.proposal.empty() && batch.submissions.empty()) return;

  links_[peer].call = post(peer, batch, [this, peer](const Result<http::Response>& reply) {
    const Handle ended = std::move(links_[peer].call);
    links_[peer].done_at = context_.scheduler.now();
    http::body_of(reply) ? send(peer, /*overdue=*/false) : forget(peer);
  });
}

void ReplicationSender::send_stages(std::size_t peer, const PeerState& theirs) {
  const std::optional<Pipeline>& pipeline = context_.paxos.mine().hard_state.pipeline;
  if (!pipeline) return;
  Link& link = links_[peer];
  for (Position at = std::max(pipeline->first, theirs.committed + 1); at <= pipeline->last(); ++at) {
    const std::pair stage(pipeline->ballot, at);
    if (stage <= link.sent.stage || link.stage_calls.contains(stage)) continue;
    link.sent.stage = stage;
    LogBatch batch = empty_batch();
    batch.vote = {.accepted_in = pipeline->ballot, .accepted = at};
    batch.proposal = pipeline->at(at)->entry;
    link.stage_calls[stage] = post(peer, batch, [&link, stage](const Result<http::Response>& reply) {
      const auto ended = link.stage_calls.extract(stage);
      if (!http::body_of(reply)) link.sent.stage = {};
    });
  }
}

Handle ReplicationSender::post(std::size_t peer, const LogBatch& batch, Transport::Done done) {
  Call call{.method = http::Method::kPost,
            .target = std::string(kLogBatchPath),
            .body = Bytes(codec::encode(batch)),
            .is_urgent = true};
  call.timeout = kLeastTimeout + from_seconds(static_cast<double>(call.body.size()) / kSlowestLink);
  return context_.transport.send(context_.peers.member(peer).address, std::move(call), std::move(done));
}

LogBatch ReplicationSender::empty_batch() const {
  const std::size_t self = context_.peers.self();
  return {.from = static_cast<std::uint8_t>(self), .incarnation = context_.peers.incarnation(self)};
}

LogBatch ReplicationSender::fill(std::size_t peer, const PeerState& theirs, bool overdue) {
  const CommittedLog& log = context_.log;
  Sent& sent = links_[peer].sent;
  LogBatch batch = empty_batch();

  // A peer soon sees for itself that the entry which it has accepted is chosen.
  const Vote& their_vote = theirs.hard_state.vote;
  const Position expected =
      overdue ? theirs.committed : std::max(theirs.committed, theirs.hard_state.last_accepted());
  if (std::max(expected, sent.entry) < log.position() && log.has_entries_after(theirs.committed) &&
      theirs.committed + small_entries(log, theirs.committed).size() < log.position()) {
    const Position known = std::max(theirs.committed, sent.entry);
    batch.first_entry = known + 1;
    batch.entries = log.entries_after(known, kBulkCatchUp);
    sent.entry = known + batch.entries.size();
    if (size_of(batch.entries) >= kBulkCatchUp) return batch;
  }

  const HardState& mine = context_.paxos.mine().hard_state;
  const std::pair proposal(mine.vote.accepted_in, mine.vote.accepted);
  const bool is_known =
      theirs.committed >= mine.vote.accepted ||
      (their_vote.accepted == mine.vote.accepted && their_vote.accepted_in >= mine.vote.accepted_in);
  if (mine.proposal.size() > kSmall && !is_known && (overdue || context_.paxos.owns_ballot()) &&
      std::exchange(sent.proposal, proposal) != proposal) {
    batch.vote = mine.vote;
    batch.proposal = mine.proposal;
  }

  if (context_.election.leader() != peer) return batch;
  std::vector<Submission> pending = context_.submissions.batch();
  if (is_large(pending) && pending.back().serial > sent.serial) {
    sent.serial = pending.back().serial;
    batch.submissions = std::move(pending);
  }
  return batch;
}

}  // namespace tidewave::origin
