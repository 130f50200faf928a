#include "ops/setup/placement.h"

#include "base/text.h"

namespace tidewave::ops {

using config::NodeConfig;
using config::Role;

Placement::Placement(const config::Cluster& cluster, int base_port, Https https)
    : base_port_(base_port), https_(https), control_port_(cluster.mutual_tls) {
  for (const NodeConfig& node : cluster.nodes) {
    const auto number =
        parse_number<std::uint16_t>(std::string_view(node.name).substr(node.name.rfind('-') + 1));
    if (number) next_number_[node.role] = std::max(next_number_[node.role], *number + 1);
    int& next_port = next_port_[node.host];
    for (const auto& field : config::kPortFields) next_port = std::max(next_port, node.*field.member + 1);
  }
}

Result<NodeConfig> Placement::place(Role role, const std::string& host, const std::string& site) {
  int& next_port = next_port_.try_emplace(host, base_port_).first->second;
  NodeConfig node{
      .name = fmt::format("{}-{}", to_string(role), next_number_[role]++), .role = role, .host = host};
  node.port = next_port++;
  node.admin_port = next_port++;
  if (role == Role::kOrigin) node.peer_port = next_port++;
  if (faces_viewers(role) ? https_.viewers : role == Role::kOrigin && https_.origins)
    node.tls_port = next_port++;
  if (control_port_) node.control_port = next_port++;
  if (role == Role::kEdge) node.peer_port = next_port++;
  if (next_port > 65536) {
    return fail("{} would need a port above 65535 on {}; choose a lower base port or fewer nodes", node.name,
                host);
  }
  if (role == Role::kEdge) node.site = site;
  if (role == Role::kOrigin) node.data_dir = std::filesystem::path("data") / node.name;
  return node;
}

void share_cores(NodeConfig& node, const config::Cluster& cluster) {
  if (faces_viewers(node.role) && !cluster.settings.at(node.role).contains("loops"))
    node.settings["loops"] = 1;
}

void confine_to_loopback_host(NodeConfig& node) {
  if (node.host.starts_with("127.") || node.host == "::1")
    node.settings["listen"] = node.settings["admin_listen"] = node.host;
}

}  // namespace tidewave::ops
