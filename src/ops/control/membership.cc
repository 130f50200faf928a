#include "ops/control/membership.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "config/edit.h"
#include "config/node_keys.h"
#include "config/operator_tokens.h"
#include "config/secrets.h"
#include "config/sites.h"
#include "edge/settings.h"
#include "ops/process/supervisor.h"
#include "ops/progress.h"
#include "ops/setup/free_ports.h"
#include "ops/setup/init.h"
#include "ops/setup/issued.h"
#include "ops/setup/placement.h"
#include "ops/setup/provision.h"
#include "ops/status/fleet_status.h"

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
constexpr Duration kUsualTimeout = 30s;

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
  if (role == Role::kEdge && !place.region.empty())
    return fail("an edge is in the region of its site; set `region` in [sites.{}]", *site);
  const auto region = alike.empty() || role == Role::kOrigin
                          ? place.region
                          : given_or_only(place.region, alike, &NodeConfig::region, "region");
  if (!region) return fail(region.error());

  Placement placement(cluster, std::ranges::min(cluster.nodes, {}, &NodeConfig::admin_port).admin_port - 1,
                      {model.tls_port != 0, model.tls_port != 0});
  if (place.base_port != 0) placement.skip_to(*host, place.base_port);
  const bool has_viewer_ports = std::ranges::any_of(
      cluster.nodes, [&](const NodeConfig& node) { return node.host == *host && faces_viewers(node.role); });
  std::vector<NodeConfig> placed;
  while (std::ssize(placed) < count) {
    auto node = placement.place(role, *host, *site);
    if (!node) return fail(node.error());
    node->region = *region;
    if (count + std::ranges::count(alike, *host, &NodeConfig::host) > 1) share_cores(*node, cluster);
    if (faces_viewers(role) && placed.empty() && !has_viewer_ports) keep_viewer_ports(model, *node);
    // Earlier releases wrote no [router] table for a fleet without routers.
    const config::Values& for_edges = cluster.settings.at(Role::kEdge);
    if (role == Role::kRouter && !cluster.settings.at(role).contains("listen") &&
        for_edges.contains("listen"))
      node->settings["listen"] = for_edges.at("listen");
    if (host->find(':') != std::string::npos) node->settings["listen"] = "::";
    if (spans_machines(cluster)) confine_to_loopback_host(*node);
    placed.push_back(std::move(*node));
  }
  return placed;
}

Result<> give_each(std::vector<NodeConfig>& nodes, std::string NodeConfig::*field,
                   const std::vector<std::string>& values, std::string_view option) {
  if (!values.empty() && values.size() != nodes.size())
    return fail("give --{} once for each new node", option);
  for (std::size_t i = 0; i < values.size(); ++i) nodes[i].*field = values[i];
  return {};
}

// A site's table cannot be written before its first edge, which routers cannot reach without the table.
Result<> give_site_url(const Cluster& cluster, const NodeConfig& added, const std::string& url,
                       ClusterChanges& changes) {
  if (url.empty()) return {};
  if (added.role != Role::kEdge) return fail("--site-url is only for edges");
  if (cluster.sites.contains(added.site))
    return fail("{} has a table [sites.{}] already; set `url` there", cluster.file.string(), added.site);
  changes.new_sites[added.site].url = url;
  return edge::check_base_url("--site-url", url);
}

Result<> routers_reach(Cluster cluster, const ClusterChanges& changes) {
  const std::vector<NodeConfig>& added = changes.put;
  cluster.sites.insert(changes.new_sites.begin(), changes.new_sites.end());
  cluster.nodes.insert(cluster.nodes.end(), added.begin(), added.end());
  for (const std::string& name : config::edges_that_routers_miss(cluster)) {
    if (std::ranges::count(added, name, &NodeConfig::name) == 0) continue;
    return fail(
        "nothing was changed, as routers could send nobody to {}; give --floating-address, and for HTTPS "
        "--public-url, or for a new site --site-url",
        name);
  }
  return {};
}

Result<> give_keys(const Cluster& cluster, std::vector<NodeConfig>& nodes) {
  return config::NodeKeys::read(cluster).and_then([&](config::NodeKeys keys) {
    for (NodeConfig& node : nodes) node.public_key = keys.add();
    return keys.write(cluster);
  });
}

// Revokes the hosts that have no node once the changes are made.
Result<> revoke_former_hosts(const Cluster& cluster, ClusterChanges& changes) {
  std::map<std::string_view, std::string> hosts;  // By node.
  for (const NodeConfig& node : cluster.nodes) hosts[node.name] = node.host;
  for (const NodeConfig& node : changes.put) hosts[node.name] = node.host;
  for (const std::string& name : changes.remove) hosts.erase(name);
  return IssuedCertificates::read(cluster).and_then([&](const IssuedCertificates& issued) {
    std::set<std::string> former = issued.hosts();
    for (const auto& [name, host] : hosts) former.erase(host);
    changes.revoke.merge(issued.of(cluster, former));
    return issued.write(cluster);
  });
}

// Edits cluster.toml, and brings the files that follow from it up to date.
Result<Cluster> write_change(const Cluster& cluster, ClusterChanges changes) {
  if (const auto keys = config::NodeKeys::read(cluster); !keys) return fail(keys.error());
  if (spans_machines(cluster)) {
    if (const auto revoked = revoke_former_hosts(cluster, changes); !revoked) return fail(revoked.error());
  }
  auto edited = config::edit(cluster, changes);
  if (!edited) return edited;
  if (edited->revision != cluster.revision) say("Changed {}.", edited->file.string());
  for (const auto& [serial, host] : changes.revoke) say("Revoked certificate {} of {}.", serial, host);
  return drop_replaced_secrets(cluster, *edited)
      .and_then(
          [&] { return spans_machines(*edited) ? write_host_folders(*edited) : write_node_list(*edited); })
      .map([&] { return std::move(*edited); });
}

// What follows an edit of the file, on one machine with running nodes.
using TakeEffect = std::function<Result<>(Orders&, const Cluster& edited)>;

// Whether origins run, but cannot commit an edition.
bool origins_wait(const Cluster& cluster) {
  auto orders = Orders::open(cluster);
  if (!orders) return false;
  std::size_t running = 0;
  const NodeList ready = orders->those_that(cluster.with_role(Role::kOrigin), [&](const NodeReport& report) {
    ++running;
    return report.waiting_for.empty();
  });
  return running > 0 && ready.size() < 2;
}

void advise_if_origins_wait(const Cluster& edited) {
  if (spans_machines(edited) && origins_wait(edited))
    say("Fewer than two origins are ready, so `apply` cannot reach them. Instead, {}.", kReloadOriginsFirst);
}

Result<> put_in_force(const Cluster& edited, const TakeEffect& take_effect) {
  if (spans_machines(edited)) {
    say("Copy {}/<host>/ to any host with a new node or a new key, start new nodes, and run `tidewave "
        "apply`.",
        host_folders(edited).string());
    return {};
  }
  return Orders::open(edited).and_then([&](Orders orders) {
    const Orders::Roll roll = orders.call_roll(edited.all());
    return roll.answering.empty() && roll.silent.empty() ? Result<>() : take_effect(orders, edited);
  });
}

Result<> apply_change(const Cluster& cluster, const ClusterChanges& changes, const TakeEffect& take_effect) {
  return write_change(cluster, changes).and_then([&](const Cluster& edited) {
    return put_in_force(edited, take_effect);
  });
}

// No node calls a drained shield, so one that hangs does no harm.
Result<> reload_all(Orders& orders, const Cluster& edited) {
  NodeList drained = edited.all();
  std::erase_if(drained, [](const NodeConfig* node) { return !node->drained; });
  return orders.reload(edited.all(), drained);
}

// Gives the first failure, but unlike and_then() has taken both steps.
Result<> both(const Result<>& first, const Result<>& second) {
  return first ? second : first;
}

Result<> has_free_ports(const Cluster& cluster, const std::vector<NodeConfig>& nodes,
                        const NodeConfig& replaced = {}) {
  if (spans_machines(cluster)) return {};
  for (const NodeConfig& node : nodes) {
    for (const config::PortField& field : config::kPortFields) {
      const std::uint16_t port = node.*field.member;
      const auto is_held = [&](const config::PortField& old) { return replaced.*old.member == port; };
      if (port != 0 && std::ranges::none_of(config::kPortFields, is_held) && !is_free_port(port))
        return fail("nothing was changed, as port {} is in use; choose another --base-port", port);
    }
  }
  return {};
}

// For the hosts that `edited` no longer lists.
Result<> all_are_revoked(const Cluster& edited, const NodeList& former_nodes) {
  if (!spans_machines(edited)) return {};
  std::set<std::string> hosts;
  for (const NodeConfig* node : former_nodes) hosts.insert(node->host);
  for (const NodeConfig& node : edited.nodes) hosts.erase(node.host);
  return IssuedCertificates::read(edited).and_then(
      [&](const IssuedCertificates& issued) { return issued.knows_all_of(edited, hosts); });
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
  say("Waiting for {}. `tidewave up` starts new nodes by itself; without it, run:\n  {}", names_of(awaited),
      fmt::join(node_command(edited, nodes.front()), " "));
  if (const auto ready = orders.await(awaited, limit, is_healthy); !ready) {
    return fail("{}. The change stands: look at the node's log, and run `tidewave reload` once it is ready",
                ready.error().message);
  }
  say("Ready: {}.", names_of(awaited));
  return {};
}

Result<> refuse_origins(const NodeList& nodes) {
  if (only(nodes, Role::kOrigin).empty()) return {};
  return fail("a cluster always has three origins; to move one, use `tidewave replace-origin`");
}

bool is_depended_on(const NodeReport& report) {
  return figure(report.status.figures, "depended_on") != 0;
}

Result<> has_no_viewers(const Result<NodeReport>& report) {
  const bool has_some = report && (figure(report->status.figures, "viewers") > 0 || is_depended_on(*report) ||
                                   figure(report->status.figures, "expects_newcomers") != 0);
  return has_some ? fail("still has viewers") : Result<>();
}

Result<> empty_edges(Orders& orders, const NodeList& edges, std::optional<Duration> timeout) {
  if (edges.empty()) return {};
  say("Draining {}.", names_of(edges));
  if (auto drained = orders.order(edges, {"drain"}); !drained) return drained;
  if (orders.await(edges, timeout.value_or(kUsualTimeout), has_no_viewers)) return {};
  const NodeList needed = orders.those_that(edges, is_depended_on);
  if (needed.empty()) {
    say("The viewers who remain will fail over.");
  } else if (timeout) {
    say("Players that still call {} know no other address, and will lose the stream.", names_of(needed));
  } else {
    return fail(
        "nothing was removed, as players have called {} in the last minute, and on one machine they know no "
        "other address. The drain stands: try again later, or give --wait to go on without them",
        names_of(needed));
  }
  return {};
}

// For nodes that have left the file and take no order. On one machine `up` ends them, and until then no new
// node can have their ports.
Result<> await_end(Orders& orders, const Cluster& cluster, const NodeList& silent) {
  if (silent.empty()) return {};
  if (!spans_machines(cluster)) {
    say("Waiting for `tidewave up` to end {}, which does not answer.", names_of(silent));
    const auto has_ended = [](const Result<NodeReport>& report) {
      return !report && is_stopped(report.error()) ? Result<>() : fail("has not stopped");
    };
    if (orders.await(silent, Supervisor::kLeaveGrace + Supervisor::kStopGrace + 2s, has_ended)) return {};
  }
  return fail(
      "{} has left cluster.toml, but does not answer and may still be running; stop it on its machine",
      names_of(silent));
}

// Leaves alone a successor that `up` has already started at the same port.
Result<> retire(Orders& orders, const NodeConfig& origin, const Result<NodeReport>& before) {
  if (before) return orders.stop_process(origin, before->incarnation);
  if (!is_stopped(before.error()))
    say("The old {} does not answer. See to it that it never runs again.", origin.name);
  return {};
}

}  // namespace

Result<> change(const Cluster& cluster, const ClusterChanges& changes) {
  return apply_change(cluster, changes, reload_all);
}

Result<> change_with_new_keys(const Cluster& cluster, ClusterChanges changes, const NodeList& nodes) {
  return make_keys(cluster, nodes, changes).and_then([&] { return change(cluster, changes); });
}

Result<Cluster> update_folder(const Cluster& cluster) {
  if (folder_host(cluster))
    return fail("this is a host's folder; run it in the operator's, which has hosts/");
  if (auto same = config::check_admin_token(cluster); !same) return fail(same.error());
  ClusterChanges changes;
  if (!config::check_ingest_tokens(cluster)) {
    const auto tokens = config::read_ingest_tokens(cluster);
    if (!tokens) return fail(tokens.error());
    const std::string_view list = config::ingest_token_list(cluster);
    say("After the reload, origins take only the tokens in {}.", list);
    changes.ingest_token = TokenCheck::of(*tokens);
    if (list == config::secret::kIngestToken)
      std::filesystem::remove(secret_path(cluster, config::secret::kIngestTokens));
  }
  NodeList keyless = cluster.all();
  std::erase_if(keyless, [](const NodeConfig* node) { return node->public_key.has_value(); });
  return make_keys(cluster, keyless, changes).and_then([&] { return write_change(cluster, changes); });
}

Result<> export_folder(const Cluster& cluster) {
  return update_folder(cluster).and_then([](const Cluster& edited) {
    return put_in_force(edited, [](Orders&, const Cluster&) {
      say("Start any new node, and run `tidewave reload`.");
      return Result<>();
    });
  });
}

Result<> add_nodes(const Cluster& cluster, Role role, int count, const NewPlace& place) {
  auto orders = Orders::open(cluster);
  if (!orders) return fail(orders.error());
  auto placed = place_nodes(cluster, role, count, place);
  if (!placed) return fail(placed.error());
  ClusterChanges changes{.put = *std::move(placed)};
  std::vector<NodeConfig>& added = changes.put;
  if (auto ready =
          give_each(added, &NodeConfig::floating_address, place.floating_addresses, "floating-address")
              .and_then(
                  [&] { return give_each(added, &NodeConfig::public_url, place.public_urls, "public-url"); })
              .and_then([&] { return give_site_url(cluster, added.front(), place.site_url, changes); })
              .and_then([&] { return routers_reach(cluster, changes); })
              .and_then([&] { return config::check_edit(cluster, changes); })
              .and_then([&] {
                return orders->running(cluster.all()).empty() ? Result<>() : has_free_ports(cluster, added);
              })
              .and_then([&] { return orders->try_reload(); })
              .and_then([&] { return give_keys(cluster, added); });
      !ready)
    return ready;
  for (const NodeConfig& node : added) say("Adding {} at {}.", node.name, config::to_string(node.address()));
  // Those who will call a node learn of it only once it can serve them.
  return apply_change(cluster, changes, [&](Orders& now, const Cluster& edited) {
    const NodeList parents = edited.with_role(role == Role::kShield ? Role::kOrigin : Role::kShield);
    return now.reload(parents, parents)
        .and_then([&] { return await_start(now, edited, added, kStartLimit); })
        .and_then([&] { return reload_all(now, edited); });
  });
}

Result<> set_draining(const Cluster& cluster, const NodeList& nodes, bool draining) {
  auto orders = refuse_origins(nodes).and_then([&] { return Orders::open(cluster); });
  if (!orders) return fail(orders.error());
  ClusterChanges changes;
  NodeList told;
  for (const NodeConfig* node : nodes) {
    if (node->role == Role::kShield)
      changes.put.emplace_back(*node).drained = draining;
    else
      told.push_back(node);
  }
  const bool edits = !changes.put.empty();
  return (edits ? config::check_edit(cluster, changes) : Result<>())
      .and_then([&] { return draining ? orders->can_do_without(nodes, Role::kShield) : Result<>(); })
      .and_then([&] { return edits ? orders->try_reload() : Result<>(); })
      .and_then([&] {
        const Result<> obeyed = orders->order(told, {draining ? "drain" : "undrain"});
        return both(obeyed, edits ? apply_change(cluster, changes, reload_all) : Result<>());
      })
      .map([&] { say("{}: {}.", draining ? "Draining" : "Back in service", names_of(nodes)); });
}

Result<> remove_nodes(const Cluster& cluster, const NodeList& nodes, std::optional<Duration> timeout) {
  auto orders = refuse_origins(nodes).and_then([&] { return Orders::open(cluster); });
  if (!orders) return fail(orders.error());
  ClusterChanges changes;
  for (const NodeConfig* node : nodes) changes.remove.push_back(node->name);

  const Orders::Roll roll = orders->call_roll(nodes);
  const auto edited =
      config::check_edit(cluster, changes)
          .and_then([&] { return orders->can_do_without(nodes, Role::kShield); })
          .and_then([&] { return orders->can_do_without(nodes, Role::kEdge); })
          .and_then([&] { return orders->try_reload(nodes); })
          .and_then([&] { return empty_edges(*orders, only(roll.answering, Role::kEdge), timeout); })
          .and_then([&] { return write_change(cluster, changes); });
  if (!edited) return fail(edited.error());
  // Once they have left the file they cannot be named again, so a failed reload must not keep them running.
  const Result<> reloaded = put_in_force(*edited, reload_all);
  if (!only(roll.answering, Role::kShield).empty()) std::this_thread::sleep_for(kShieldGrace);
  if (auto stopped = orders->stop(roll.answering); !stopped) return stopped;
  if (auto ended = await_end(*orders, cluster, roll.silent); !ended) return ended;
  say("Removed {}.", names_of(nodes));
  return both(reloaded, all_are_revoked(*edited, nodes));
}

Result<> replace_origin(const Cluster& cluster, const NodeConfig& origin, const NewPlace& place) {
  if (origin.role != Role::kOrigin)
    return fail("{} is not an origin; use `tidewave add` and `tidewave remove`", origin.name);
  auto orders = Orders::open(cluster);
  if (!orders) return fail(orders.error());
  NewPlace in_its_region = place;
  in_its_region.region = origin.region;
  auto placed = place_nodes(cluster, Role::kOrigin, 1, in_its_region);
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

  const Result<NodeReport> before = orders->reports({&origin}).front();
  const auto edited = config::check_edit(cluster, {.put = *placed})
                          .and_then([&] { return has_free_ports(cluster, *placed, origin); })
                          .and_then([&] { return orders->try_reload({&origin}); })
                          .and_then([&] { return orders->await_other_origins(origin, can_spare_origin); })
                          .and_then([&] { return give_keys(cluster, *placed); })
                          .and_then([&] { return write_change(cluster, {.put = *placed}); });
  if (!edited) return fail(edited.error());
  say("Moving {} to {}, where packagers reach it at {}. Its old folder, {}, is no longer used.", origin.name,
      successor.host, url_of(successor, successor.tls_port != 0 ? successor.tls_port : successor.port),
      origin.data_dir.string());
  say("Its `data_dir` is now {}.", successor.data_dir.string());
  if (origin.advertise) {
    say("Its `advertise`, {}, led to the old one and is dropped. If nodes cannot reach {}, set a new one.",
        config::to_string(*origin.advertise), config::to_string(successor.address()));
  }
  const Result<> stopped = retire(*orders, origin, before);
  // The other origins must know its address before they can fill it.
  const Result<> in_force = put_in_force(*edited, [&](Orders& now, const Cluster&) {
    const Result<> reloaded = reload_all(now, *edited);
    return both(await_start(now, *edited, *placed, reloaded ? kRefillLimit : kStartLimit), reloaded);
  });
  advise_if_origins_wait(*edited);
  return both(both(stopped, in_force), all_are_revoked(*edited, {&origin}));
}

}  // namespace tidewave::ops
