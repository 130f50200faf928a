// The privileged part of an edge's start: it attaches its XDP program, and gives the privileges up.
#pragma once

#include <functional>

#include "net/io/card.h"
#include "node/host.h"

namespace tidewave::node {

// The little of the configuration that this needs.
struct XdpPlan {
  static XdpPlan of(const Setup& setup);

  net::ViewerPorts ports{};
  bool is_direct = false;
  std::string network_cards;  // "none" in place of "auto" on a loopback address.
};

// Capabilities belong to threads, so call it before the first one starts. An edge runs on if this fails.
Result<net::Xdp> attach_edge_xdp(const XdpPlan& plan);

// Whether the calling thread has any that attach_edge_xdp() gives up.
bool has_xdp_privileges();
// A joining edge learns its plan from the network. This runs `learn` in a child process that has none of the
// privileges. Call it before the first thread starts.
Result<XdpPlan> learn_without_privileges(const std::function<Result<XdpPlan>()>& learn);

// Why the cluster's edges would have no program on this host, with the caller's privileges. Attaches nothing.
Result<> foresee_edge_xdp(const config::Cluster& cluster);

}  // namespace tidewave::node
