// One node's process, and the handles by which faults are done to it. Safe on any thread.
#pragma once

#include <sched.h>

#include <memory>
#include <mutex>
#include <optional>

#include "ops/process/node_process.h"
#include "rehearse/servers.h"
#include "shim/controls.h"

namespace tidewave::rehearse {

class ManagedNode {
 public:
  // The arguments must outlive it.
  ManagedNode(const Run& run, const Servers& servers, config::NodeConfig config);

  const config::NodeConfig& config() const { return config_; }
  const std::filesystem::path& log() const { return log_; }
  std::filesystem::path data_dir() const { return run_.cluster.resolve(entry().data_dir); }

  // Call before the first start, to be able to use controls().
  Result<> preload(const std::filesystem::path& shim);
  shim::Controls& controls() { return *controls_; }
  // Gives it a configuration file of its own, or reloads that. The first call comes before the first start.
  Result<> reconfigure(config::Cluster cluster);

  // SIGKILL. It stays down until revive().
  void kill();
  void revive();
  void signal(int number);
  // Keeps its first loop to these cores.
  void pin(const cpu_set_t& cores);
  // Follows the configuration. A node that it no longer lists is stopped. One that an operator has stopped is
  // started again only if its entry changes.
  void follow(const config::Cluster& cluster);
  // Its latest entry there.
  config::NodeConfig entry() const;
  // Whether it should be running.
  bool wanted() const;

  // Of the present process, or zero.
  Duration cpu_time() const;
  double resident_bytes() const;

  // Starts the process if it should be running, as systemd would, and says whether it did. Fails if the node
  // cannot start or has died by itself. Call often, and from one thread, whose end the process does not
  // outlive.
  Result<bool> supervise();

 private:
  Result<ops::Process::Options> process_options() const;

  const Run& run_;
  const Servers& servers_;
  const config::NodeConfig config_;
  const std::filesystem::path log_;
  std::optional<config::Cluster> own_cluster_;
  std::vector<std::string> environment_;
  std::shared_ptr<shim::Controls> controls_;

  mutable std::mutex mutex_;
  ops::NodeProcess process_;
  bool killed_ = false;
  std::optional<config::NodeConfig> entry_;
};

}  // namespace tidewave::rehearse
