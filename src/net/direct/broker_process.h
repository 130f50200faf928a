// All that runs in the broker (broker.h). It trusts nothing that the edge says.
#pragma once

#include "net/io/bpf.h"
#include "net/io/socket.h"

namespace tidewave::net::direct {

// Call it in a new child. It ends the process when the other end of `control` closes.
[[noreturn]] void serve_as_broker(const Socket& control, const BpfObject& program);

}  // namespace tidewave::net::direct
