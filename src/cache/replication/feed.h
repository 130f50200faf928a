// The committed timeline as an origin or a shield offers it to the tier below: the newest entries for caches
// that keep up, and a snapshot for those that do not. Belongs to one loop.
#pragma once

#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "cache/replication/refresh.h"
#include "timeline/state.h"

namespace tidewave::cache {

class Feed {
 public:
  static constexpr std::size_t kMaxEntries = 1024;
  static constexpr std::size_t kMaxBytes = std::size_t{1} << 20;

  const timeline::State& state() const { return state_; }

  // Starts again from `state`, with no entries before it.
  void reset(timeline::State state);
  // `after` is what applying the encoded public entry to state() gave.
  void append(Bytes encoded_entry, timeline::State after);

  Update since(const Query& query) const;
  // Answers a GET of kSnapshotPath. The snapshot may be a little old: since() leads on from it. It is encoded
  // off the loop, as hundreds of channels take a second.
  void send_snapshot(Scheduler& scheduler, http::Responder responder);

 private:
  struct Snapshot {
    timeline::Position position = 0;
    std::optional<Bytes> bytes;
    std::vector<http::Responder> waiting;  // Until there are bytes.
  };

  // A snapshot is reused while it is within half of the kept entries. The rest covers the time until its
  // receiver has asked for those that follow.
  timeline::Position oldest_snapshot() const { return state_.position() - entries_.size() / 2; }

  timeline::State state_;
  std::deque<Bytes> entries_;  // The last is at state_'s position.
  std::size_t entry_bytes_ = 0;
  std::shared_ptr<Snapshot> snapshot_;
};

}  // namespace tidewave::cache
