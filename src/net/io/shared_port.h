// A port that the loops of one process listen on together, and no other process.
#pragma once

#include <memory>

#include "net/io/socket.h"

namespace tidewave::net {

// The kernel lets any process of the same user join a port that is shared. So the first listener of a process
// binds the port for itself alone, which fails if anybody has it, and only then opens it to the others.
// Keep `membership` for as long as the socket is open. Safe on any thread.
Result<Socket> listen_on_shared_port(const Address& address, std::shared_ptr<void>& membership);

}  // namespace tidewave::net
