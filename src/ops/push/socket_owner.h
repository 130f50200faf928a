// Who is at the other end of a TCP connection within this machine.
#pragma once

#include <sys/types.h>

#include <optional>

namespace tidewave::ops {

// The user whose socket is the peer of this IPv4 one. The kernel forgets that once the peer has closed it.
std::optional<uid_t> owner_of_peer(int descriptor);

}  // namespace tidewave::ops
