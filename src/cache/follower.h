// An edge's side of the refresh protocol: polls two shields, and looks for others when those fail it.
//
// Invariant: a Refresh's state holds everything that was committed before its `began`.
// Refreshes are handed on as they arrive, so neither their positions nor their `began` always rise.
// Starts at once. Belongs to one loop.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cache/poll_line.h"
#include "cache/replica.h"

namespace tidewave::cache {

// Both instants are on this node's clock.
struct Refresh {
  timeline::State state;
  Instant began;     // The refresh began at this time or later.
  Instant received;  // Read after the reply had come.
};

class Follower {
 public:
  using Refreshed = std::function<void(const Refresh&)>;

  Follower(Scheduler& scheduler, Transport& transport, metrics::Registry& metrics, const Fleet& fleet,
           std::string edge_name, Refreshed refreshed);

  void reconfigure(const Fleet& fleet);

  // Sends `report` once to each shield of the next poll.
  void report(overload::Report report) { report_ = std::move(report); }

  // The name of the shield that gave the newest refresh, or empty.
  const std::string& last_heard() const { return last_heard_; }
  // Why the last poll that failed did so, for a status page. Empty if none has.
  const std::string& last_error() const { return last_error_; }

 private:
  struct Shield {
    Shield(Scheduler& scheduler, Transport& transport, const Member& member)
        : line(scheduler, transport, member) {}

    PollLine line;
    Instant useful_until = Instant::min();  // Its last reply was a young refresh, and not long ago.
  };

  void tick();
  std::vector<Shield*> choose(Instant now);
  double search_pace(bool served);
  void on_reply(Shield& shield, const Result<Reply>& reply, Instant sent);

  Scheduler& scheduler_;
  Transport& transport_;
  std::string cluster_id_;
  std::string name_;
  Refreshed refreshed_;
  Replica replica_;
  metrics::Counter& failures_;

  std::vector<std::unique_ptr<Shield>> shields_;  // In this edge's order of preference.
  double search_at_ = 0;
  double sprint_left_ = 0;  // In shields.
  std::uint64_t ticks_ = 0;
  std::optional<overload::Report> report_;
  Instant newest_began_ = Instant::min();
  std::string last_heard_;
  std::string last_error_;
  Handle timer_;
};

}  // namespace tidewave::cache
