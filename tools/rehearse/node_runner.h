// The part of a rehearsal that runs one machine's nodes and does the scenario's steps to them. Use it from
// one thread, which must outlive it. Destroying it kills the nodes.
#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <map>
#include <optional>

#include "rehearse/managed_node.h"
#include "rehearse/origin_watch.h"
#include "rehearse/relay.h"
#include "rehearse/shaper.h"
#include "rehearse/step_nodes.h"

namespace tidewave::rehearse {

class NodeRunner {
 public:
  // `run` must outlive it. Its start is not read before play(). A scenario with a cap needs a shaper.
  NodeRunner(const Run& run, std::string host, std::optional<Shaper> shaper = {});

  // Starts the nodes, and waits for up to `limit` until all are ready.
  Result<> open(Duration limit);
  // Does the steps, waits for the origins to be whole again, and saves the record.
  Result<> play();
  // Restarts every shield and edge. With a power cut it waits for that, and restarts the origins too.
  void empty_caches();
  // Keeps the nodes running until then.
  void supervise_until(const std::function<bool()>& done);

 private:
  friend class StepRunner;

  Result<> rig(const Step& step, const StepNodes& step_nodes);
  Result<> rig_regions();
  Result<> rig_shim(std::size_t node);
  Result<> rig_uplink(std::size_t edge);
  Result<> rig_detour(std::size_t caller, std::size_t callee);
  Result<> check_counts_readable() const;
  void supervise();
  void follow_configuration();
  void measure_usage();
  void note_error(std::string what);
  std::vector<const config::NodeConfig*> configs() const;

  const Run& run_;
  const std::string host_;
  const std::unique_ptr<Servers> servers_;
  const std::optional<Shaper> shaper_;
  bool shim_written_ = false;
  Relay relay_;
  std::map<std::size_t, std::uint16_t> relay_ports_;
  std::vector<std::shared_ptr<const LinkFault>> distances_;  // From each region to the others.
  std::vector<StepNodes> nodes_by_step_;

  std::list<ManagedNode> nodes_;
  std::map<std::size_t, ManagedNode*> by_place_;  // In Cluster::nodes. Fixed once open.
  std::map<const ManagedNode*, OriginWatch> watches_;
  std::map<const ManagedNode*, Duration> cpu_used_;
  std::filesystem::file_time_type configuration_time_;

  std::mutex record_mutex_;
  RunnerRecord record_;
};

}  // namespace tidewave::rehearse
