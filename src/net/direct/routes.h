// Asks the kernel by which device, and to which Ethernet neighbour, it would send a connection's packets.
#pragma once

#include <array>
#include <optional>

#include "net/direct/tcp/packet.h"
#include "net/io/socket.h"

namespace tidewave::net::direct {

struct Route {
  int device = 0;
  std::uint8_t link_header_size = 0;  // Zero on a device that takes bare IP.
  std::array<char, 14> link_header{};
};

// In the network namespace of the thread that makes it.
class Routes {
 public:
  static Result<Routes> open();

  // Nothing for an address of this machine, a route through an encapsulation, or an unknown neighbour.
  std::optional<Route> find(const tcp::Flow& flow) const;

 private:
  Socket netlink_;
};

}  // namespace tidewave::net::direct
