// Gathers the status of every node on this machine through their admin ports, so that an operator needs one
// TLS handshake for each machine, not one for each node.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "net/client/transport.h"
#include "node/host.h"

namespace tidewave::node {

class MachineSurvey {
 public:
  // Called with a JSON array of the reports of those that answered.
  using Done = std::function<void(const std::string&)>;

  explicit MachineSurvey(net::Loop& loop) : transport_(loop, "") {}

  void configure(const Setup& setup);
  // Joins the survey that is under way, if there is one.
  void run(Done done);

 private:
  void take(const Result<http::Response>& reply);

  net::PooledTransport transport_;
  std::vector<Address> admin_ports_;  // This node's too.
  std::vector<Done> waiters_;
  std::vector<Handle> calls_;
  std::size_t unanswered_ = 0;
  std::vector<std::string> reports_;
};

}  // namespace tidewave::node
