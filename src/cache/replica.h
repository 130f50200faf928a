// A cache's copy of the committed timeline, put together from the updates of several parents, in any order.
//
// Invariant: the position never falls, and an update that contradicts the copy changes nothing.
// Belongs to one loop.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "base/metrics.h"
#include "cache/refresh.h"
#include "timeline/state.h"

namespace tidewave::cache {

class Replica {
 public:
  // Told of each step: the encoded entry and the state after it, or no entry after a snapshot.
  using Advanced = std::function<void(const std::optional<Bytes>& entry, const timeline::State& state)>;

  Replica(Scheduler& scheduler, Transport& transport, metrics::Registry& metrics, Advanced advanced = {});

  const timeline::State& state() const { return history_.back(); }
  // The state at `position`, or null if that is not reached or no longer remembered.
  const timeline::State* at(timeline::Position position) const;

  // Fails on a fork. If the update starts too far ahead, asks its sender for a snapshot instead.
  Result<> absorb(const Update& update, const Address& sender);
  // Counts a fork that `evidence` shows, and says what to do about it.
  Error refuse_fork(std::string_view evidence);

 private:
  Result<> apply_entries(const Update& update);
  void ask_for_snapshot(const Address& parent);
  void take_snapshot(const Result<http::Response>& response);

  Scheduler& scheduler_;
  Transport& transport_;
  Advanced advanced_;
  metrics::Counter& snapshots_;
  metrics::Counter& forks_;
  metrics::Gauge& position_;

  std::deque<timeline::State> history_{1};  // Consecutive positions. Never empty.
  std::map<Address, Handle> snapshot_calls_;
  Instant next_snapshot_call_ = Instant::min();
};

}  // namespace tidewave::cache
