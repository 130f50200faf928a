#include "config/cluster.h"

#include <algorithm>
#include <cctype>

#include "config/settings.h"
#include "edge/settings.h"
#include "timeline/names.h"

namespace tidewave::config {

std::optional<Role> role_named(std::string_view name) {
  for (const Role role : kRoles) {
    if (to_string(role) == name) return role;
  }
  return std::nullopt;
}

std::string to_string(const Address& address) {
  const bool ipv6 = address.host.find(':') != std::string::npos;
  return fmt::format("{}{}{}:{}", ipv6 ? "[" : "", address.host, ipv6 ? "]" : "", address.port);
}

bool is_plain_name(std::string_view name) {
  return timeline::is_channel_name(name);
}

bool is_host_name(std::string_view name) {
  const auto allowed = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '-' || c == '_' || c == '.' || c == ':';
  };
  return !name.empty() && name.size() <= 253 && name[0] != '.' && std::ranges::all_of(name, allowed);
}

Address NodeConfig::address() const {
  return advertise.value_or(Address{host, role_port()});
}

Fleet Cluster::fleet() const {
  const auto members = [&](Role role) {
    const auto chosen = with_role(role);
    std::vector<Member> all;
    all.reserve(chosen.size());
    for (const NodeConfig* node : chosen) {
      if (node->drained) continue;
      Member& member = all.emplace_back(Member{node->name, node->address(), node->site});
      member.region = region_of(*node);
      member.joined_cell = node->joined_cell;
      if (role == Role::kEdge && node->peer_port != 0) member.peer = Address{node->host, node->peer_port};
      if (role == Role::kEdge) member.max_viewers = settings_of<edge::Settings>(*this, *node).max_viewers;
    }
    return all;
  };
  return {.cluster_id = id,
          .origins = members(Role::kOrigin),
          .shields = members(Role::kShield),
          .edges = members(Role::kEdge)};
}

Result<const NodeConfig*> Cluster::find(std::string_view name) const {
  const auto found = std::ranges::find(nodes, name, &NodeConfig::name);
  if (found != nodes.end()) return &*found;
  return fail("{}: no [[node]] has name = \"{}\"; add one, or use a listed name such as \"{}\"",
              file.string(), name, nodes.back().name);
}

std::string Cluster::region_of(const NodeConfig& node) const {
  const auto site = sites.find(node.site);
  return site == sites.end() ? node.region : site->second.region;
}

NodeList Cluster::all() const {
  NodeList pointers;
  pointers.reserve(nodes.size());
  for (const NodeConfig& node : nodes) pointers.push_back(&node);
  return pointers;
}

NodeList only(NodeList nodes, Role role) {
  std::erase_if(nodes, [&](const NodeConfig* node) { return node->role != role; });
  return nodes;
}

}  // namespace tidewave::config
