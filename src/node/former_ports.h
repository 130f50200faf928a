// A node opens a new port only when it restarts, and its callers may reload the file before that. So a call
// that fails at the new port is made again at the former one, until the new one has answered.
#pragma once

#include <map>

#include "base/ports.h"
#include "config/cluster.h"

namespace tidewave::node {

class FormerPorts final : public Transport {
 public:
  explicit FormerPorts(Transport& transport) : transport_(transport) {}

  // Call with each configuration that comes into force.
  void adopt(const config::Cluster& cluster);
  Handle send(const Address& to, Call call, Done done) override;

 private:
  struct Known {
    Address address;
    std::optional<config::PublicKey> key;
  };

  Transport& transport_;
  std::map<std::string, Known> known_;  // Origins and shields, by name.
  std::map<Address, Address> former_;   // By the new address.
};

}  // namespace tidewave::node
