// Changes who is in a running cluster. These block, and print their progress.
//
// Each edits cluster.toml. On one machine it then reloads the nodes. On many it brings hosts/ up to date, and
// the operator runs `tidewave apply`, or copies that out and reloads.
#pragma once

#include <optional>
#include <string>

#include "config/edit.h"
#include "ops/control/orders.h"

namespace tidewave::ops {

// The origins hear of an edition only through two that work.
inline constexpr std::string_view kReloadOriginsFirst =
    "copy each origin's folder from hosts/ to its host, run `tidewave reload origin`, and then `tidewave "
    "apply`";

struct NewPlace {
  std::string host;   // May be empty if the cluster has only one.
  std::string site;   // For edges. May be empty if the cluster has only one.
  int base_port = 0;  // 0 goes on after the host's highest port.
  // One for each new node, or none.
  std::vector<std::string> floating_addresses;
  std::vector<std::string> public_urls;
  std::string region;    // For shields and routers. May be empty if the others of the role are all in one.
  std::string site_url;  // The `url` of a site that has no table yet.
};

Result<> change(const config::Cluster& cluster, const config::ClusterChanges& changes);
// Likewise, and gives each of `nodes` a new key.
Result<> change_with_new_keys(const config::Cluster& cluster, config::ClusterChanges changes,
                              const NodeList& nodes);

// After an edit by hand: makes keys for new nodes, revokes the hosts that are gone, and updates the folders.
Result<config::Cluster> update_folder(const config::Cluster& cluster);
// Likewise, and says what to do next.
Result<> export_folder(const config::Cluster& cluster);

Result<> add_nodes(const config::Cluster& cluster, config::Role role, int count, const NewPlace& place);

// A draining edge admits nobody and sends its viewers elsewhere. A drained shield is not called.
Result<> set_draining(const config::Cluster& cluster, const NodeList& nodes, bool draining);

// Drains edges and shields, waits up to `timeout` for the viewers to leave, and stops them. With none it
// waits 30 s, and then fails if those who remain could not fail over.
Result<> remove_nodes(const config::Cluster& cluster, const NodeList& nodes, std::optional<Duration> timeout);

// Gives an origin a new machine or new ports, and an empty folder, which the other two fill.
Result<> replace_origin(const config::Cluster& cluster, const config::NodeConfig& origin,
                        const NewPlace& place);

}  // namespace tidewave::ops
