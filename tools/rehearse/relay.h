// A TCP relay on loopback that stands between nodes, and drops, delays or trickles what they send.
//
// Nodes are known by index. The relay has a thread of its own, and its methods may be called on any other.
#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <vector>

#include "base/time.h"

namespace tidewave::rehearse {

// What happens to bytes on their way from any of `senders` to any of `receivers`.
struct LinkFault {
  std::set<std::size_t> senders;
  std::set<std::size_t> receivers;
  // Nothing arrives, a close included, until the fault ends: what TCP makes of lost packets.
  bool drop = false;
  Duration delay{};
  // Bytes a second on each connection. Short messages and the heads of long ones pass at once. Zero: off.
  std::uint64_t trickle = 0;
};

class Relay {
 public:
  // `delay` applies to every link, each way, whoever calls.
  explicit Relay(Duration delay = {});
  ~Relay();

  // The IPv4 address, in host byte order, from which a node must connect.
  static std::uint32_t source_address(std::size_t caller);
  // Returns a port that leads to `callee`, which listens on loopback at `port`.
  std::uint16_t open(std::size_t callee, std::uint16_t port);

  // The fault is in force for as long as the returned pointer lives.
  [[nodiscard]] std::shared_ptr<const LinkFault> impose(LinkFault fault);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tidewave::rehearse
