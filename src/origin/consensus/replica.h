// One origin's copy of the replicated log. Drives Paxos with the network and the disk: after every
// event it commits what is chosen, proposes if it leads, stores its vote and tells its peers.
#pragma once

#include <bitset>

#include "base/metrics.h"
#include "base/node.h"
#include "origin/consensus/committed_log.h"
#include "origin/consensus/election.h"
#include "origin/consensus/late_witness.h"
#include "origin/consensus/loop_load.h"
#include "origin/consensus/proposer.h"
#include "origin/consensus/rejoin.h"
#include "origin/consensus/replication_sender.h"
#include "origin/consensus/seat_keeper.h"
#include "origin/consensus/shared_delays.h"
#include "origin/consensus/shield_contact.h"
#include "origin/consensus/snapshot_fetch.h"
#include "origin/consensus/submissions.h"
#include "origin/consensus/sync_timer.h"
#include "origin/storage/journal.h"

namespace tidewave::origin {

class Replica : private Peers::Listener {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    // The ledger has applied an entry. Only its proposer gets the notices.
    virtual void committed(const LogEntry& entry, std::span<const ingest::Notice> notices) = 0;
    // The ledger has been replaced by a later one.
    virtual void jumped() = 0;
    virtual void joined() = 0;
    virtual ingest::Delays measure_delays() = 0;
    // Whether uploads wait for those before them to be committed.
    virtual bool has_backlog() const = 0;
    virtual ingest::Windows wanted_windows(std::string_view channel) const = 0;
    virtual bool has_retired_key(const ingest::IngestRequest& fact) const = 0;
    // As ingest::ReleaseWith.
    virtual std::optional<timeline::Release> release_with(std::span<const ingest::IngestRequest> facts,
                                                          const timeline::State& before,
                                                          const timeline::State& draft) = 0;
    // As in Peers::Listener.
    virtual void reconnected(std::size_t peer) = 0;
    // As in Replicator.
    virtual std::vector<Digest> take_news_for(std::size_t peer) = 0;
    virtual void hear_news(std::size_t peer, std::span<const Digest> synced, Instant sent_after) = 0;
  };
  struct Context {
    Scheduler& scheduler;
    Transport& transport;
    Journal& journal;
    CommittedLog& log;
    const Fleet& fleet;
    std::size_t self;
    Observer& observer;
    metrics::Registry& registry;
    const ShieldContact& shields;
    std::function<Duration()> time_awake;  // As in Origin::Ports.
    const Duration& set_aside_after;       // As in SeatKeeper.
  };

  // `context.log` has been loaded. `stored` is none if the journal's votes are lost.
  Replica(const Context& context, const std::optional<HardState>& stored);

  // `caller` is as in Peers::check_sender().
  Result<> receive(std::string_view message, std::string_view caller) {
    return peers_.receive(message, caller);
  }
  Result<> receive_batch(std::string_view encoded_batch, std::string_view caller);
  void submit(const std::optional<ingest::IngestRequest>& fact, Submissions::Done done);
  // Soon sends a message to each peer for which half a round trip is worth that. Gives those peers.
  std::bitset<kOrigins> tell_distant_peers();
  // A shield holds the timeline up to `position`, so it has been committed.
  void hear_shield(Position position, const Digest& chain);
  // For good. It goes on learning of commits, but no further vote of its own counts. Gives the uploads of the
  // entries that it has only accepted, which a restore commits.
  std::vector<timeline::Object> close_journal();

  // Succeeds once this origin has caught up, votes, and has no doubt of its history.
  Result<> joined() const;
  // Succeeds once it has joined, and the history's name is final.
  Result<> may_feed_shields() const;
  // Succeeds while it has joined, is not far behind or set aside, reaches a peer to commit with, and can
  // store its votes.
  Result<> in_touch() const;
  // Whether uploads are being delayed, at any origin, while none can be published without this one.
  bool may_hold_up_uploads() const { return log_.seats().aside && !delays_.longest().channels.empty(); }
  bool leads() const { return paxos_.owns_ballot(); }
  Position accepted_position() const { return paxos_.accepted_position(); }
  // As in ingest::Publisher.
  Duration least_commit_time() const { return commit_time(/*usual=*/false); }
  Duration usual_commit_time() const;
  Duration batch_interval() const { return load_.batch_interval(); }
  const Peers& peers() const { return peers_; }
  const UploadClock& upload_clock() const { return upload_clock_; }
  void add_status(NodeStatus& status) const;

 private:
  // The last word from a peer, beside its state.
  struct Heard {
    // Where its log ends, as in Message.
    Position committed = 0;
    Digest chain;
    Incarnation leader = 0;

    std::vector<Submission> submissions;
    bool forked = false;
    bool is_ruled_out = false;  // By what this origin knows, which the peer may not.
    bool votes = false;
    Duration sync_time{};
    Duration usual_sync_time{};
    bool is_busy = false;
    bool may_set_this_aside = false;
    bool began_with_entries = false;
    std::optional<LogEnd> began_at;
    bool parts_from_both_folders = false;
    bool lacks_what_was_stored = false;  // Like the other peer, though both vote.
    std::uint64_t batched_from = 0;      // As in Message.
    // What came in batches: the proposals that are still of use, and the last submissions.
    std::map<std::pair<Position, Ballot>, Bytes> proposals;
    std::vector<Submission> batched;
    Position misfit = 0;  // Of the last entry in a batch that did not apply.
    Position goal = 0;    // What the peer had committed at `goal_since`. It stays until it is reached here.
    Instant goal_since;
    std::optional<timeline::HistoryId> final_name;
  };

  bool contradicts(const Heard& heard) const;
  bool takes_entries_from(std::size_t peer) const;
  bool is_outvoted(std::size_t peer) const;
  bool has_more_than_both_voters() const;
  bool parts_from_both_folders() const;
  Result<> has_one_history() const;
  // Where all nodes start, all three folders may be old, and sessions may have seen entries that they lack.
  // So unless a node that knows the timeline vouches for them, the next entry must rename the history.
  bool doubts_history() const { return !is_vouched_for_ && log_.position() <= accepted_at_join_; }
  std::optional<timeline::HistoryId> final_name() const;
  std::optional<timeline::HistoryId> final_name_to_propose() const;

  Message compose(std::size_t peer) override;
  void deliver(std::size_t peer, Message message) override;
  void restarted(std::size_t peer) override;
  void reconnected(std::size_t peer) override;

  void hear(std::size_t peer, PeerState peer_state);
  bool catch_up(Position first_entry, const std::vector<Bytes>& entries);
  void install_snapshot(std::string_view journal);
  CommittedLog::Needs needs() const;
  void learn();
  Result<> commit(const Bytes& entry);

  void tick();
  void advance();
  tl::expected<void, JoinDelay> caught_up() const;
  bool seats_may_change() const;
  bool is_being_set_aside() const;
  void add_seats(NodeStatus& status) const;
  bool lags_behind(std::size_t peer) const;
  Result<> can_vote() const;
  bool has_proven_disk() const;
  Duration sync_time() const { return can_vote() ? least_sync_time_.value() : kHungDisk; }
  Duration usual_sync_time() const { return std::max(sync_time(), sync_timer_.usual()); }
  Duration commit_time(bool usual) const;
  bool lacks_timeline(Position position, const Digest& chain) const;
  bool shields_vouch() const;
  void hand_over_facts();
  bool waits_for_batch();
  std::vector<Backlog> backlogs(std::span<const Submission> own) const;
  void propose();
  std::optional<Duration> pipeline_spacing() const;
  void pipeline();
  void store();

  Scheduler& scheduler_;
  Journal& journal_;
  CommittedLog& log_;
  Observer& observer_;
  const ShieldContact& shields_;
  metrics::Counter& campaigns_;
  metrics::Counter& snapshots_;
  metrics::Gauge& position_;
  metrics::Gauge& set_aside_;

  Peers peers_;
  Paxos paxos_;
  LoopLoad load_;
  Election election_{paxos_, peers_, load_};
  SeatKeeper seat_keeper_;
  Submissions submissions_;
  ReplicationSender sender_;
  UploadClock upload_clock_;
  Proposer proposer_;
  SnapshotFetch snapshot_fetch_;
  std::array<Heard, kOrigins> heard_;
  SharedDelays delays_;

  Instant started_at_;
  Instant jumped_at_ =
      Instant::min();  // A peer that has heard nothing since cannot tell what is lacking here.
  std::pair<Position, Digest> known_to_shields_;
  Instant shield_knew_more_at_ = started_at_;
  Vote announced_;  // As leader.
  bool announced_leaderless_ = false;
  bool advance_posted_ = false;
  Instant forced_at_;                    // When it last made an entry for a deadline.
  Instant batch_sent_at_ = started_at_;  // Of facts: in an entry, or to the leader.

  Position position_at_start_ = 0;
  Position accepted_at_join_ = 0;
  bool is_vouched_for_ = false;
  LateWitness late_witness_;
  Position stored_position_ = 0;  // As of the last write, which may be under way.
  Position synced_position_ = 0;
  Instant stored_at_;
  std::optional<Instant> synced_at_;
  RecentMinimum least_sync_time_;
  SyncTimer sync_timer_{scheduler_};
  Instant scrubbed_at_;
  std::optional<Error> disk_trouble_;
  Result<> speaks_level_;  // If not, the entry that does not fit is no sign of a fork.
  bool is_journal_closed_ = false;

  Handle tick_;
  Handle deadline_;
  Handle next_batch_;
  Handle next_stage_;
};

}  // namespace tidewave::origin
