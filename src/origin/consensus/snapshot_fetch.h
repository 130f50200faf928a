// Fetches a peer's journal for an origin that is too far behind for entries. One fetch at a time, and a
// source that is silent or slow is dropped for the other.
#pragma once

#include <functional>

#include "origin/consensus/peers.h"

namespace tidewave::origin {

class SnapshotFetch {
 public:
  using Install = std::function<void(std::string_view journal)>;

  SnapshotFetch(Scheduler& scheduler, Transport& transport, const Peers& peers, Install install)
      : scheduler_(scheduler), transport_(transport), peers_(peers), install_(std::move(install)) {}

  bool active() const { return call_ != nullptr; }
  // Why the last fetch failed, until none is needed.
  const std::optional<Error>& failure() const { return failure_; }
  void failed(const Error& cause);
  // `peer` has said that only a snapshot will do.
  void offered(std::size_t peer);
  void no_longer_needed();
  // Call every heartbeat.
  void check_progress();

 private:
  static constexpr Duration kFirstTimeout = 700ms;

  Scheduler& scheduler_;
  Transport& transport_;
  const Peers& peers_;
  Install install_;
  Handle call_;
  std::size_t source_ = 0;
  Instant begun_;
  Instant moved_at_;
  std::size_t received_ = 0;
  // Doubles with each drop, so that any size and link succeed in the end.
  Duration timeout_ = kFirstTimeout;
  Instant source_avoided_until_;
  std::optional<Error> failure_;
};

}  // namespace tidewave::origin
