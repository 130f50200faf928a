// A stateful firewall sees a direct connection begin, and never sees it end. It would keep the entry for five
// days, until its table was full. So the entry is removed at the hand-over.
#pragma once

#include "net/direct/tcp/packet.h"
#include "net/io/socket.h"

namespace tidewave::net::direct {

// In the network namespace of the thread that makes it. Needs CAP_NET_ADMIN.
class Conntrack {
 public:
  Conntrack();

  // False also if the kernel has no netlink interface to the table, so that remove() would do nothing.
  bool finds(const tcp::Flow& flow) const;
  void remove(const tcp::Flow& flow) const;

 private:
  Socket netlink_;
};

}  // namespace tidewave::net::direct
