// Takes an established connection's state out of the kernel, by TCP_REPAIR.
#pragma once

#include <optional>

#include "net/direct/tcp/handover.h"
#include "net/direct/tcp/packet.h"
#include "net/io/socket.h"

namespace tidewave::net::direct {

struct Candidate {
  tcp::Flow flow;
  int arrives_by = 0;       // The device of the handshake's last packet.
  bool is_tracked = false;  // By the host's firewall.
};

// Nothing unless the connection is established, with options that tcp::Connection supports.
std::optional<Candidate> examine(const Socket& socket);

bool has_unread_input(const Socket& socket);

// Afterwards the socket takes no packet and sends none, not even when it closes. `divert` is a socket filter
// that lets none through. Gives nothing, and leaves the socket working, if it holds bytes in either direction
// or has yet to measure a round trip.
std::optional<tcp::Handover> freeze(const Socket& socket, int divert);
// Undoes that. The socket knows nothing of what has been sent meanwhile.
void thaw(const Socket& socket);

}  // namespace tidewave::net::direct
