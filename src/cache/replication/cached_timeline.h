// A cache's copy of the committed timeline, put together from the updates of several parents, in any order.
//
// Invariant: the position never falls, and an update that contradicts the copy changes nothing.
// Belongs to one loop.
#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "base/metrics.h"
#include "cache/replication/catch_up.h"
#include "timeline/state.h"

namespace tidewave::cache {

class CachedTimeline {
 public:
  // Told of each step: the encoded entry and the state after it, or no entry after a snapshot.
  using Advanced = std::function<void(const std::optional<Bytes>& entry, const timeline::State& state)>;

  CachedTimeline(Scheduler& scheduler, Transport& transport, metrics::Registry& metrics,
                 Advanced advanced = {});

  const timeline::State& state() const { return history_.back(); }
  // The state at `position`, or null if that is not reached or no longer remembered.
  const timeline::State* at(timeline::Position position) const;

  void share_snapshots(CatchUp::Sharing sharing) { sharing_ = std::move(sharing); }
  bool is_catching_up() const { return catch_up_.has_value(); }
  // The fields of a query that say what this copy has and lacks.
  Query query(std::string cluster_id, std::string from) const;
  // For Query::wants_backlog. It is one parent at a time, so that a narrow link carries one copy.
  bool takes_backlog_from(const Address& parent) const { return parent == backlog_.source; }
  // Whether the update's sender no longer keeps what this copy lacks.
  bool needs_snapshot_for(const Update& update) const;
  // Fails on a fork. If the sender no longer keeps what this copy lacks, asks it for a snapshot instead, and
  // fails for a while if that was a fork's.
  Result<> absorb(const Update& update, const Address& sender);
  // Counts a fork that `evidence` shows, and says what to do about it.
  Error refuse_fork(std::string_view evidence);

 private:
  // The parents that have the backlog take turns, so that a slow one cannot hold the cache up. What is under
  // way at a change comes twice, so each turn is twice as long as the last.
  struct BacklogTurn {
    std::optional<Address> source;
    Instant ends = Instant::min();
    Duration length = 200ms;
  };

  Result<> await_snapshot(const Update& update, const Address& sender);
  void note_what_is_missing(const Update& update, timeline::Position reached, const Address& sender);
  Result<> apply(const Bytes& entry);
  void take_snapshot(Result<timeline::State> snapshot, const std::deque<Bytes>& entries);

  Scheduler& scheduler_;
  Transport& transport_;
  Advanced advanced_;
  metrics::Counter& snapshots_;
  metrics::Counter& forks_;
  metrics::Gauge& position_;

  std::deque<timeline::State> history_{1};  // Consecutive positions. Never empty.
  CatchUp::Sharing sharing_;
  std::optional<CatchUp> catch_up_;
  std::uint64_t epoch_ = 0;  // As in Query.
  BacklogTurn backlog_;
  std::string forked_snapshot_;  // What the last refused one contradicted.
  Instant next_snapshot_ = Instant::min();
};

}  // namespace tidewave::cache
