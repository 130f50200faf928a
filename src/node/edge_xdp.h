// The privileged part of an edge's start: it loads its BPF programs, starts the direct transport's broker,
// and gives the privileges up.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "net/direct/broker.h"
#include "net/io/card.h"
#include "net/io/socket_filter.h"
#include "node/host.h"

namespace tidewave::node {

// The little of the configuration that this needs.
struct XdpPlan {
  static XdpPlan of(const Setup& setup);

  net::ViewerPorts ports{};
  bool is_direct = false;
  std::string network_cards;  // "none" in place of "auto" on a loopback address.
};

// An edge runs without any of these.
struct EdgeBpf {
  Result<net::Xdp> xdp;
  Result<net::SocketFilter> socket_filter;
  Result<net::direct::Broker> broker;

  // For the viewers' ports. None where XDP does that work.
  std::optional<int> filter() const;
  std::vector<std::string> missing_tuning() const;
  // For a restart: the descriptors to keep open across exec.
  std::vector<int> bequeath() const;
};

// Capabilities belong to threads, so call it before the first one starts.
EdgeBpf attach_edge_xdp(const XdpPlan& plan);

// Whether the calling thread has any that attach_edge_xdp() gives up.
bool has_xdp_privileges();
// A joining edge learns its plan from the network. This runs `learn` in a child process that has none of the
// privileges. Call it before the first thread starts.
Result<XdpPlan> learn_without_privileges(const std::function<Result<XdpPlan>()>& learn);

// What the cluster's edges would lack on this host, with the caller's privileges. Attaches nothing.
std::vector<std::string> foresee_missing_tuning(const config::Cluster& cluster);

}  // namespace tidewave::node
