// Commands to a running cluster that do not change cluster.toml. They block, and print their progress.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/admin_messages.h"
#include "ops/admin_client.h"

namespace tidewave::ops {

using config::NodeList;

// Each name is that of a node, a role, a site or a host. No names at all select every node.
Result<NodeList> select_nodes(const config::Cluster& cluster, const std::vector<std::string>& names);

std::string names_of(const NodeList& nodes);

class Orders {
 public:
  using Condition = std::function<Result<>(const Result<NodeReport>&)>;

  // Fails without the admin credential. `cluster` must outlive the result.
  static Result<Orders> open(const config::Cluster& cluster);

  // Fails, naming them, if any of the nodes did not obey.
  Result<> order(const NodeList& nodes, const Command& command);
  // For what any origin can commit. Tries each in turn, and the order takes effect once at most.
  Result<std::string> order_an_origin(Command command);

  // Origins first and edges last. Nodes that are down are left out: they read the file when they start.
  Result<> reload(const NodeList& nodes);
  // One origin or shield, or one edge of each site, at a time. Stops at the first that does not come back.
  // Leaves out draining edges, which a restart would put back in service.
  Result<> restart_in_turn(const NodeList& nodes);
  // Returns once their ports have closed.
  Result<> stop(const NodeList& nodes);

  NodeList running(const NodeList& nodes);
  NodeList those_that(const NodeList& nodes, const std::function<bool(const NodeReport&)>& are);
  Result<> await(NodeList nodes, Duration limit, const Condition& condition);
  // Until the origins but `spared` are ready with all their copies, so that the cluster can do without it.
  Result<> await_other_origins(const config::NodeConfig& spared);

 private:
  Orders(const config::Cluster& cluster, std::unique_ptr<AdminClient> client)
      : cluster_(cluster), client_(std::move(client)) {}

  Result<> restart_together(const NodeList& nodes);

  const config::Cluster& cluster_;
  std::unique_ptr<AdminClient> client_;
};

// A Condition: ready, and for an origin with no copy missing.
Result<> is_healthy(const Result<NodeReport>& report);

}  // namespace tidewave::ops
