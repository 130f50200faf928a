// Whether a replica, its peers and the shields have one history, and so whether it may join and whose entries
// it takes.
#include <algorithm>

#include "origin/consensus/replica.h"

namespace tidewave::origin {

// Whether the end of a peer's log shows another history. Only one that is not behind can tell.
bool Replica::contradicts(const Heard& heard) const {
  if (heard.committed < log_.position()) return log_.term_history().rule_out(heard.committed, heard.leader);
  return heard.committed == log_.position() && heard.chain != log_.state().chain();
}

// An empty or old folder fits every history, so it must get the likelier one first: the other then shows as a
// fork. Waiting costs little, as an origin joins only once it has heard both peers.
bool Replica::takes_entries_from(std::size_t peer) const {
  const Heard& heard = heard_[peer];
  if (paxos_.voting()) return heard.votes;
  if (heard.votes) return true;
  const std::size_t third = peers_.third(peer);
  const auto& theirs = paxos_.peer_states()[third];
  return theirs && (!heard_[third].votes || theirs->committed <= log_.position());
}

// Whether the other peer votes with another history, so that this one must be given nothing.
bool Replica::is_outvoted(std::size_t peer) const {
  const Heard& third = heard_[peers_.third(peer)];
  return !paxos_.voting() && third.forked && third.votes;
}

// One of them would have accepted each entry of their history. This needs no term history.
bool Replica::has_more_than_both_voters() const {
  return !paxos_.voting() && std::ranges::all_of(peers_.others(), [&](std::size_t peer) {
    const auto& theirs = paxos_.peer_states()[peer];
    return theirs && theirs->phase == Phase::kVoting &&
           std::max(theirs->committed, theirs->hard_state.last_accepted()) < position_at_start_;
  });
}

bool Replica::parts_from_both_folders() const {
  return std::ranges::all_of(peers_.others(), [this](std::size_t peer) {
    const std::optional<LogEnd>& end = heard_[peer].began_at;
    return end && (end->position > log_.position() || log_.term_history().at(end->position) != end->leader);
  });
}

// A folder that is empty, or from before the fork, agrees with whichever history it has met first.
Result<> Replica::has_one_history() const {
  const auto [one, other] = peers_.others();
  if (heard_[one].forked && heard_[other].forked) return fail("has another history than both other origins");
  const bool has_heard_both = paxos_.peer_states()[one] && paxos_.peer_states()[other];
  if (!has_heard_both && !log_.seats().aside) return {};
  // What has been copied since a peer's last message can show a fork, which its next one marks.
  for (const std::size_t peer : {one, other}) {
    if (paxos_.peer_states()[peer] && !heard_[peer].forked && contradicts(heard_[peer]))
      return fail("has another history than {}", peers_.member(peer).name);
  }
  if (!has_heard_both || (!heard_[one].forked && !heard_[other].forked)) return {};
  const auto [differs, agrees] = heard_[one].forked ? std::pair(one, other) : std::pair(other, one);
  const bool both_folders_tell =
      position_at_start_ > 0 && heard_[agrees].began_with_entries && heard_[differs].parts_from_both_folders;
  if (heard_[agrees].votes || (both_folders_tell && !is_outvoted(agrees))) return {};
  return fail("has another history than {}, and {} cannot tell which to keep: see the runbook",
              peers_.member(differs).name, peers_.member(agrees).name);
}

tl::expected<void, JoinDelay> Replica::caught_up() const {
  if (const auto one = has_one_history(); !one) return tl::unexpected(JoinDelay{one.error().message});
  const StartUp start_up{
      .waited = scheduler_.now() - started_at_,
      .shields_know_more = lacks_timeline(known_to_shields_.first, known_to_shields_.second),
      .shields_silent_for = scheduler_.now() - shield_knew_more_at_,
      .has_heard_all_shields = shields_.has_heard_all(),
      .names = {peers_.member(0).name, peers_.member(1).name, peers_.member(2).name},
      .seats_may_change = seats_may_change()};
  return may_rejoin(paxos_, start_up);
}

bool Replica::lacks_timeline(Position position, const Digest& chain) const {
  if (position <= log_.position()) return position == log_.position() && chain != log_.state().chain();
  // The last entries that were chosen may be known to nobody here as more than proposals.
  const auto best = paxos_.best_proposal(position);
  return !best || chain_after(best->entry.view()).value_or(Digest{}) != chain;
}

// A shield keeps the timeline only in memory, so one that has any has outlived the origins.
bool Replica::shields_vouch() const {
  const auto& [position, chain] = known_to_shields_;
  return position > 0 && !lacks_timeline(position, chain);
}

std::optional<timeline::HistoryId> Replica::final_name() const {
  return late_witness_.final_name(log_.state(), shields_.has_heard_all(), scheduler_.now());
}

// Shields may have called any origin. If those disagree, the new name is the safe one.
std::optional<timeline::HistoryId> Replica::final_name_to_propose() const {
  const auto& former = log_.state().former_history();
  if (!former) return std::nullopt;
  for (const timeline::HistoryId name : {log_.state().history(), former->name}) {
    const auto wants_it = [&](const Heard& heard) { return heard.final_name == name; };
    if (final_name() == name || std::ranges::any_of(heard_, wants_it)) return name;
  }
  return std::nullopt;
}

}  // namespace tidewave::origin
