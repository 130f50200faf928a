// Does one step to a machine's nodes: waits for its time, begins it, and ends it. Each has a thread to
// itself.
#pragma once

#include <future>
#include <vector>

#include "rehearse/node_runner.h"

namespace tidewave::rehearse {

// The Shaper's name for the link that a step caps at this node. Edges share one uplink.
std::uint16_t capped_link(const Run& run, const Step& step, const StepNodes& step_nodes,
                          const config::NodeConfig& node);

class StepRunner {
 public:
  using Nodes = std::vector<ManagedNode*>;

  // `previous` is chosen() of the step before.
  StepRunner(NodeRunner& runner, std::size_t index, std::shared_future<Nodes> previous);

  // The nodes of this machine that the step is on. Call once.
  std::shared_future<Nodes> chosen() { return chosen_.get_future(); }
  // Returns when the step is over, or the run is abandoned.
  void carry_out();

 private:
  Result<> act();
  // Waits for the step's beginning, and finds its nodes.
  void begin();
  Nodes local(const NodeSet& places) const;
  Nodes choose(Target::Kind kind, const NodeSet& candidates) const;
  Nodes choose_origin(Target::Kind kind, const NodeSet& candidates) const;
  // False if the step lasts to the end of the run, and so is never undone.
  bool await_end() const;

  void kill_all();
  void signal_all(int number);
  Result<> kill();
  Result<> flap();
  Result<> stutter();
  Result<> limit_cpu();
  Result<> spin();
  Result<> be_rude();
  template <class Value>
  Result<> set_control(std::atomic<Value> shim::Controls::*control, Value value);
  Result<> forget_shields();
  Result<> cap();
  Result<> spoil_links(LinkFault fault);
  Result<> run_command();
  Result<> edit_configuration();

  NodeRunner& runner_;
  const Run& run_;
  const std::size_t index_;
  const Step& step_;
  const StepNodes& step_nodes_;
  std::shared_future<Nodes> previous_;
  std::promise<Nodes> chosen_;
  Nodes nodes_;
};

}  // namespace tidewave::rehearse
