// One node's process, and when to start it again, by systemd's rule: a second after a failure, but not after
// it was ordered to stop, unless its entry in cluster.toml then changes. `tidewave up` and rehearsals use it.
#pragma once

#include <chrono>
#include <optional>

#include "config/cluster.h"
#include "ops/process/process.h"

namespace tidewave::ops {

class NodeProcess {
 public:
  // Call often. Gives the exit status of a process that has failed, once.
  std::optional<int> reap();
  // Call often, after reap(). An edit while the process runs is no reason to start it again after a stop.
  void follow(const config::NodeConfig& node);
  bool was_ordered_to_stop(const config::NodeConfig& node) const;
  bool is_due(const config::NodeConfig& node) const;
  // An error in `options` counts as a failed start.
  Result<> start(const config::NodeConfig& node, const Result<Process::Options>& options);

  // These do nothing while there is no process.
  void signal(int number);
  void stop(Duration grace);
  // SIGKILL. This is no failure, so it is due again at once.
  void kill() { process_.reset(); }
  // SIGTERM, for a node that has left cluster.toml. It is due again if it returns.
  void remove();

  std::optional<pid_t> pid() const;
  int starts() const { return starts_; }

 private:
  using Clock = std::chrono::steady_clock;

  std::optional<Process> process_;
  std::optional<config::NodeConfig> ran_as_;
  bool ended_well_ = false;
  Clock::time_point not_before_{};
  int starts_ = 0;
};

}  // namespace tidewave::ops
