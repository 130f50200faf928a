// The privileged part of an edge's start: it attaches its XDP program, and gives the privileges up.
#pragma once

#include "net/io/card.h"
#include "node/host.h"

namespace tidewave::node {

// Capabilities belong to threads, so call it before the first one starts. An edge runs on if this fails.
Result<net::Xdp> attach_edge_xdp(const Setup& setup);

// A restart cannot bring back the privileges that the direct transport needs.
Result<> can_restart_with_transport(const Setup& setup);

// What must stay open across a restart, for the successor to have the program too.
std::vector<int> descriptors_for_successor(const net::Xdp& xdp);

}  // namespace tidewave::node
