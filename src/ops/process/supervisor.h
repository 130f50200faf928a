// Keeps one machine's nodes running, and follows additions to cluster.toml.
#pragma once

#include <chrono>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "config/cluster.h"
#include "ops/process/node_process.h"

namespace tidewave::ops {

class Supervisor {
 public:
  // For `remove` to reload the others, and then stop the node itself.
  static constexpr Duration kLeaveGrace = 15s;
  // From SIGTERM to SIGKILL.
  static constexpr Duration kStopGrace = 5s;

  struct Failure {
    std::string message;
    bool at_first_start = false;  // It refused to start along with the others, so trying again will not help.
  };

  Supervisor(config::Cluster cluster, std::string host);
  // Stops all nodes side by side.
  ~Supervisor();

  // Call often. Starts nodes that the file has gained, and restarts those that failed. One that ended on an
  // order stays down until its table changes. Ends those that the file has lost or replaced.
  std::vector<Failure> poll();

  void signal_all(int number);

  std::filesystem::path log_folder() const { return cluster_.resolve("logs"); }

 private:
  using Clock = std::chrono::steady_clock;
  // A process that cluster.toml no longer describes.
  struct Leaver {
    config::NodeConfig was;
    Clock::time_point end_at;
    bool told = false;
  };

  void follow_file();
  void note_leavers(const config::Cluster& next, const std::string& next_host);
  bool is_first_start(const config::NodeConfig& node) const;
  void end_leavers();
  bool can_go_on_without(const config::NodeConfig& node);
  std::optional<Failure> keep_running(const config::NodeConfig& node, NodeProcess& child);

  config::Cluster cluster_;
  std::string host_;
  std::filesystem::file_time_type file_time_;
  std::map<std::string, NodeProcess> children_;
  std::map<std::string, Leaver> leavers_;
  std::set<std::string> first_nodes_;  // Those that the file had at the start.
  std::string failed_origin_;
  Clock::time_point began_ = Clock::now();
};

std::string last_line(const std::filesystem::path& log);

// The host whose nodes belong on this machine: the one that the folder was written for, or the only one.
Result<std::string> local_host(const config::Cluster& cluster);

}  // namespace tidewave::ops
