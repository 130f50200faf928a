// Listening sockets that stay open while the process runs another program in its place. Clients then wait in
// the kernel's queue, and none is refused. Safe on any thread. See journal/levels.md.
#pragma once

#include <memory>
#include <vector>

#include "net/io/socket.h"

namespace tidewave::net {

// From now on, release_listener() keeps what it is given.
void keep_listeners();
// Otherwise it closes the socket.
void release_listener(const Address& address, Socket listener);
// Names the kept ones in the environment, and gives the descriptors that must stay open through exec.
std::vector<int> bequeath_listeners();

// Takes over those that the environment names. Call it before any thread or child process starts.
void inherit_listeners();
bool has_kept_listener(std::uint16_t port);
// A kept one for this address, or else as Socket::listen().
Result<Socket> open_listener(const Address& address, bool share_port);
// Closing a listener resets the clients that wait in it. So if more were kept for the address than `loops`
// will open, those loops serve the rest together. Each calls this before open_listener(), and all get the
// same sockets, which are released with the last pointer.
std::shared_ptr<const std::vector<Socket>> surplus_listeners(const Address& address, std::size_t loops);
// Closes those that are left, and keeps no more.
void close_kept_listeners();

}  // namespace tidewave::net
