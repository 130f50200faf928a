#include "ops/membership.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "config/edit.h"
#include "config/node_keys.h"
#include "ops/fleet_status.h"
#include "ops/init.h"
#include "ops/placement.h"
#include "ops/provision.h"

namespace tidewave::ops {
namespace {

using config::Cluster;
using config::ClusterChanges;
using config::NodeConfig;
using config::Role;

constexpr Duration kStartLimit = 30s;
constexpr Duration kRefillLimit = 5min;
// For the fills that a shield began before it was drained.
constexpr Duration kShieldGrace = 2s;

// `given`, or else the one value that this field has among `nodes`.
Result<std::string> given_or_only(const std::string& given, const NodeList& nodes,
                                  std::string NodeConfig::*field, std::string_view option) {
  const std::string& first = nodes.front()->*field;
  if (!given.empty()) return given;
  if (std::ranges::all_of(nodes, [&](const NodeConfig* node) { return node->*field == first; })) return first;
  return fail("the cluster has more than one {0}; say which with --{0}", option);
}

// Ports that were chosen for viewers, such as 443, stand apart from the node's others.
void keep_viewer_ports(const NodeConfig& model, NodeConfig& node) {
  if (model.port != model.admin_port - 1) node.port = model.port;
  if (model.tls_port != model.admin_port + 1) node.tls_port = model.tls_port;
}

Result<std::vector<NodeConfig>> place_nodes(const Cluster& cluster, Role role, int count,
                                            const NewPlace& place) {
  const auto host = given_or_only(place.host, cluster.all(), &NodeConfig::host, "host");
  if (!host) return fail(host.error());
  if (!spans_machines(cluster) && *host != cluster.nodes.front().host) {
    return fail("this cluster is on one machine, {}; `tidewave init --hosts` makes one that spans more",
                cluster.nodes.front().host);
  }
  const NodeList alike = cluster.with_role(role);
  const auto site =
      alike.empty() ? std::string() : given_or_only(place.site, alike, &NodeConfig::site, "site");
  // The first router has the ports of an edge.
  const NodeConfig& model = alike.empty() ? *cluster.with_role(Role::kEdge).back() : *alike.back();
  if (!site) return fail(site.error());

  Placement placement(cluster, std::ranges::min(cluster.nodes, {}, &NodeConfig::admin_port).admin_port - 1,
                      model.tls_port != 0);
  if (place.base_port != 0) placement.skip_to(*host, place.base_port);
  const bool has_viewer_ports = std::ranges::any_of(
      cluster.nodes, [&](const NodeConfig& node) { return node.host == *host && faces_viewers(node.role); });
  std::vector<NodeConfig> placed;
  while (std::ssize(placed) < count) {
    auto node = placement.place(role, *host, *site);
    if (!node) return fail(node.error());
    if (count + std::ranges::count(alike, *host, &NodeConfig::host) > 1) share_cores(*node, cluster);
    if (faces_viewers(role) && placed.empty() && !has_viewer_ports) keep_viewer_ports(model, *node);
    if (host->find(':') != std::string::npos) node->settings["listen"] = "::";
    if (spans_machines(cluster)) confine_to_loopback_host(*node);
    placed.push_back(std::move(*node));
  }
  if (!cluster.has_node_keys()) return placed;
  return config::NodeKeys::read(cluster).and_then([&](config::NodeKeys keys) {
    for (NodeConfig& node : placed) node.public_key = keys.add();
    return keys.write(cluster).map([&] { return placed; });
  });
}

// What follows an edit of the file, on one machine with running nodes.
using TakeEffect = std::function<Result<>(Orders&, const Cluster& edited)>;

Result<> change(const Cluster& cluster, ClusterChanges changes, const TakeEffect& take_effect) {
  if (cluster.has_node_keys()) changes.revoke.merge(certificates_of_former_hosts(cluster, changes));
  const auto edited = config::edit(cluster, changes);
  if (!edited) return fail(edited.error());
  if (edited->revision != cluster.revision) fmt::print("Changed {}.\n", edited->file.string());
  for (const auto& [serial, host] : changes.revoke)
    fmt::print("Revoked certificate {} of {}.\n", serial, host);
  if (auto dropped = drop_unused_secrets(*edited); !dropped) return dropped;
  if (spans_machines(*edited)) {
    return write_host_folders(*edited).map([&] {
      fmt::print("Copy {}/<host>/ to each host again, start any new node, and run `tidewave reload`.\n",
                 host_folders(*edited).string());
    });
  }
  return write_node_list(*edited)
      .and_then([&] { return Orders::open(*edited); })
      .and_then([&](Orders orders) {
        return orders.running(edited->all()).empty() ? Result<>() : take_effect(orders, *edited);
      });
}

Result<> reload_all(Orders& orders, const Cluster& edited) {
  return orders.reload(edited.all());
}

Result<> make_keys(const Cluster& cluster, const NodeList& nodes, ClusterChanges& changes) {
  if (nodes.empty()) return {};
  return config::NodeKeys::read(cluster).and_then([&](config::NodeKeys keys) {
    for (const NodeConfig* node : nodes) changes.keys.emplace(node->name, keys.add());
    return keys.write(cluster);
  });
}

Result<> await_start(Orders& orders, const Cluster& edited, const std::vector<NodeConfig>& nodes,
                     Duration limit) {
  NodeList awaited;
  for (const NodeConfig& node : nodes) awaited.push_back(&node);
  fmt::print("Waiting for {}. `tidewave up` starts new nodes by itself; without it, run:\n  {}\n",
             names_of(awaited), fmt::join(node_command(edited, nodes.front()), " "));
  if (const auto ready = orders.await(awaited, limit, is_healthy); !ready) {
    return fail("{}. The change stands: look at the node's log, and run `tidewave reload` once it is ready",
                ready.error().message);
  }
  fmt::print("Ready: {}.\n", names_of(awaited));
  return {};
}

Result<> refuse_origins(const NodeList& nodes) {
  if (only(nodes, Role::kOrigin).empty()) return {};
  return fail("a cluster always has three origins; to move one, use `tidewave replace-origin`");
}

Result<> has_no_viewers(const Result<NodeReport>& report) {
  return report && figure(report->status.figures, "viewers") > 0 ? fail("still has viewers") : Result<>();
}

Result<> empty_edges(Orders& orders, const NodeList& edges, Duration patience) {
  if (edges.empty()) return {};
  fmt::print("Draining {}.\n", names_of(edges));
  return orders.order(edges, {"drain"}).map([&] {
    if (!orders.await(edges, patience, has_no_viewers))
      fmt::print("The viewers who remain will fail over.\n");
  });
}

Result<> retire(Orders& orders, const NodeConfig& origin) {
  if (orders.running({&origin}).empty())
    fmt::print("The old {} does not answer. See to it that it never runs again.\n", origin.name);
  return orders.await_other_origins(origin).and_then([&] { return orders.stop({&origin}); });
}

}  // namespace

Result<> change(const Cluster& cluster, const ClusterChanges& changes) {
  return change(cluster, changes, reload_all);
}

Result<> change_with_new_keys(const Cluster& cluster, ClusterChanges changes, const NodeList& nodes) {
  return make_keys(cluster, nodes, changes).and_then([&] { return change(cluster, changes); });
}

Result<> export_folder(const Cluster& cluster) {
  if (folder_host(cluster))
    return fail("this is a host's folder; run it in the operator's, which has hosts/");
  NodeList keyless = cluster.has_node_keys() ? cluster.all() : NodeList();
  std::erase_if(keyless, [](const NodeConfig* node) { return node->public_key.has_value(); });
  ClusterChanges changes;
  return make_keys(cluster, keyless, changes).and_then([&] {
    return change(cluster, changes, [](Orders&, const Cluster&) {
      fmt::print("Start any new node, and run `tidewave reload`.\n");
      return Result<>();
    });
  });
}

Result<> add_nodes(const Cluster& cluster, Role role, int count, const NewPlace& place) {
  const auto added =
      Orders::open(cluster).and_then([&](const Orders&) { return place_nodes(cluster, role, count, place); });
  if (!added) return fail(added.error());
  for (const NodeConfig& node : *added)
    fmt::print("Adding {} at {}.\n", node.name, config::to_string(node.address()));
  // Those who will call a node learn of it only once it can serve them.
  return change(cluster, {.put = *added}, [&](Orders& orders, const Cluster& edited) {
    return orders.reload(edited.with_role(role == Role::kShield ? Role::kOrigin : Role::kShield))
        .and_then([&] { return await_start(orders, edited, *added, kStartLimit); })
        .and_then([&] { return reload_all(orders, edited); });
  });
}

Result<> set_draining(const Cluster& cluster, const NodeList& nodes, bool draining) {
  ClusterChanges changes;
  for (const NodeConfig* shield : only(nodes, Role::kShield))
    changes.put.emplace_back(*shield).drained = draining;
  return refuse_origins(nodes)
      .and_then([&] { return Orders::open(cluster); })
      .and_then([&](Orders orders) {
        return orders.order(only(nodes, Role::kEdge), {draining ? "drain" : "undrain"});
      })
      .and_then([&] { return changes.put.empty() ? Result<>() : change(cluster, changes, reload_all); })
      .map([&] { fmt::print("{}: {}.\n", draining ? "Draining" : "Back in service", names_of(nodes)); });
}

Result<> remove_nodes(const Cluster& cluster, const NodeList& nodes, Duration patience) {
  auto orders = refuse_origins(nodes).and_then([&] { return Orders::open(cluster); });
  if (!orders) return fail(orders.error());
  ClusterChanges changes;
  for (const NodeConfig* node : nodes) changes.remove.push_back(node->name);

  const NodeList running = orders->running(nodes);
  // Once they have left the file they cannot be named again, so a failed reload must not keep them running.
  Result<> reloaded;
  const auto reload = [&](Orders& edited_orders, const Cluster& edited) {
    reloaded = reload_all(edited_orders, edited);
    return Result<>();
  };
  return config::check_edit(cluster, changes)
      .and_then([&] { return empty_edges(*orders, only(running, Role::kEdge), patience); })
      .and_then([&] { return change(cluster, changes, reload); })
      .and_then([&] {
        if (!only(running, Role::kShield).empty()) std::this_thread::sleep_for(kShieldGrace);
        return orders->stop(running);
      })
      .map([&] { fmt::print("Removed {}.\n", names_of(nodes)); })
      .and_then([&] { return reloaded; });
}

Result<> replace_origin(const Cluster& cluster, const NodeConfig& origin, const NewPlace& place) {
  if (origin.role != Role::kOrigin)
    return fail("{} is not an origin; use `tidewave add` and `tidewave remove`", origin.name);
  auto placed = place_nodes(cluster, Role::kOrigin, 1, place);
  if (!placed) return fail(placed.error());
  NodeConfig& successor = placed->front();
  successor.name = origin.name;
  config::Values inherited = origin.settings;
  if (successor.host != origin.host) {
    for (const char* old_address : {"listen", "admin_listen"}) inherited.erase(old_address);
  }
  successor.settings.merge(inherited);
  successor.data_dir =
      std::filesystem::path("data") / fmt::format("{}-{}", origin.name, cluster.revision.substr(0, 6));

  fmt::print("Moving {} to {}, where packagers reach it at {}. Its old folder, {}, is no longer used.\n",
             origin.name, successor.host, url_of(successor, successor.port), origin.data_dir.string());
  return Orders::open(cluster).and_then([&](Orders orders) { return retire(orders, origin); }).and_then([&] {
    // The other origins must know its address before they can fill it.
    return change(cluster, {.put = *placed}, [&](Orders& orders, const Cluster& edited) {
      return reload_all(orders, edited).and_then([&] {
        return await_start(orders, edited, *placed, kRefillLimit);
      });
    });
  });
}

}  // namespace tidewave::ops
