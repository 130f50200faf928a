// Calls nodes' admin routes: at the control port under mutual TLS if the node has one, else at the admin
// port. Calls block, and run on event loops of their own. Use a client from one thread at a time,
// and name a node once in a call.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/node.h"
#include "base/time.h"
#include "config/cluster.h"

namespace tidewave::ops {

inline constexpr std::string_view kNoAnswer = "no answer in time";

Address admin_address(const config::Cluster& cluster, const config::NodeConfig& node);

class AdminClient {
 public:
  using Nodes = std::span<const config::NodeConfig* const>;
  // For each node in order, the body of its 200 reply, or what went wrong.
  using Replies = std::vector<Result<std::string>>;

  // `cluster` must outlive the client.
  static Result<std::unique_ptr<AdminClient>> open(const config::Cluster& cluster);
  virtual ~AdminClient() = default;

  // Asks all at once: "/readyz", "/metrics" or "/status".
  virtual Replies get(Nodes nodes, const std::string& path, Duration timeout) = 0;
  // Needs the admin credential. Every node knows "reload", "restart" and "stop"; the rest are its role's.
  // A node obeys at most once, and not after `timeout`.
  virtual Replies order(Nodes nodes, const Command& command, Duration timeout) = 0;
};

}  // namespace tidewave::ops
